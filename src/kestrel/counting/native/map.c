#include "map.h"

#include <sys/mman.h>

/* While a map grows, each MOVE_EVERY new entries move the contents of MOVED_SLOTS old slots. */
#define MOVE_EVERY 32
#define MOVED_SLOTS 256

/* malloc may copy or clear up to 32 MiB in one call. Mapped memory is remapped instead, and cleared as it is used. */
#ifdef MREMAP_MAYMOVE
#define MAPPED_BYTES (1 << 20)
#else
#define MAPPED_BYTES SIZE_MAX
#endif

static void *allocate(size_t bytes) {
    if (bytes < MAPPED_BYTES) return calloc(1, bytes);
    void *mapped = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    return mapped == MAP_FAILED ? NULL : mapped;
}

static void release(void *block, size_t bytes) {
    if (bytes < MAPPED_BYTES) free(block);
    else munmap(block, bytes);
}

static void *enlarge(void *block, size_t bytes, size_t new_bytes) {
    if (new_bytes < MAPPED_BYTES) return realloc(block, new_bytes);
#ifdef MREMAP_MAYMOVE
    if (bytes >= MAPPED_BYTES) {
        void *mapped = mremap(block, bytes, new_bytes, MREMAP_MAYMOVE);
        return mapped == MAP_FAILED ? NULL : mapped;
    }
#endif
    void *larger = allocate(new_bytes);
    if (larger && block) memcpy(larger, block, bytes), free(block);
    return larger;
}

static void index_free(MapIndex *index) {
    release(index->slots, index->capacity * sizeof(MapSlot));
    *index = (MapIndex){0};
}

static void place(MapIndex index, MapSlot slot) {
    uint32_t at = map_home(index, slot.hash);
    while (index.slots[at].number) at = map_next(index, at);
    index.slots[at] = slot;
}

/* Moves the keys with the highest homes that are left in the old index. */
static void move_some(Map *map) {
    MapIndex old = map->old;
    uint32_t last = old.capacity - 1;
    uint64_t each = (1ull << 32) / old.capacity, end = map->unmoved / each, start = end - Py_MIN(end, MOVED_SLOTS);
    for (uint64_t at = start; at < end || (at < start + old.capacity && old.slots[at & last].number); at++) {
        MapSlot slot = old.slots[at & last];
        if (slot.number && slot.hash >= start * each && slot.hash < map->unmoved) place(map->index, slot);
    }
    if (!(map->unmoved = start * each)) index_free(&map->old);
}

static bool grow_index(Map *map) {
    uint32_t capacity = map->index.capacity ? map->index.capacity * 2 : 8;
    MapSlot *slots = capacity ? allocate(capacity * sizeof(MapSlot)) : NULL;
    if (!slots) return false;
    map->old = map->index;
    map->index = (MapIndex){slots, capacity};
    if (map->count) map->unmoved = 1ull << 32, move_some(map);
    return true;
}

static bool grow_entries(Buffer *entries, size_t entry_size) {
    size_t capacity = entries->size + entries->size / 2 + 2 * entry_size;
    uint8_t *at = enlarge(entries->at, entries->capacity, capacity);
    if (at) *entries = (Buffer){at, entries->size, capacity};
    return at;
}

void *map_add(Map *map, Key key, size_t entry_size) {
    if (map->unmoved && map->count % MOVE_EVERY == 0) move_some(map);
    if (!map->unmoved && map->count >= map->index.capacity / 2 && !grow_index(map)) return PyErr_NoMemory();
    Buffer *entries = &map->entries;
    if (entries->size + entry_size > entries->capacity && !grow_entries(entries, entry_size)) return PyErr_NoMemory();
    Key *entry = memset(entries->at + entries->size, 0, entry_size);
    entries->size += entry_size;
    *entry = key;
    place(map_index(map, key), (MapSlot){map_hash(key), ++map->count});
    return entry;
}

void map_free(Map *map) {
    release(map->entries.at, map->entries.capacity);
    index_free(&map->index);
    index_free(&map->old);
    *map = (Map){0};
}
