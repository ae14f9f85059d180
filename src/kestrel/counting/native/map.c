#include "map.h"

/* While a map grows, each MOVE_EVERY new entries move the contents of MOVED_SLOTS old slots. */
#define MOVE_EVERY 32
#define MOVED_SLOTS 256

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
    if ((map->unmoved = start * each)) return;
    block_free(old.slots, old.capacity * sizeof(MapSlot));
    map->old = (MapIndex){0};
}

static bool grow_index(Map *map) {
    uint32_t capacity = map->index.capacity ? map->index.capacity * 2 : 8;
    MapSlot *slots = capacity ? block_new(capacity * sizeof(MapSlot)) : NULL;
    if (!slots) return false;
    map->old = map->index;
    map->index = (MapIndex){slots, capacity};
    if (map->count) map->unmoved = 1ull << 32, move_some(map);
    return true;
}

static bool grow_entries(Buffer *entries, size_t entry_size) {
    size_t capacity = entries->size + entries->size / 2 + 2 * entry_size;
    uint8_t *at = block_enlarge(entries->at, entries->capacity, capacity);
    if (at) *entries = (Buffer){at, entries->size, capacity};
    return at;
}

void *map_add(Map *map, Key key, size_t entry_size) {
    if (map->unmoved && map->count % MOVE_EVERY == 0) move_some(map);
    uint32_t most = map->index.capacity / 4 * (map->dense ? 3 : 2);
    if (!map->unmoved && map->count >= most && !grow_index(map)) return out_of_memory();
    Buffer *entries = &map->entries;
    if (entries->size + entry_size > entries->capacity && !grow_entries(entries, entry_size)) return out_of_memory();
    Key *entry = memset(entries->at + entries->size, 0, entry_size);
    entries->size += entry_size;
    *entry = key;
    place(map_index(map, key), (MapSlot){map_hash(key), ++map->count});
    return entry;
}

void map_discard(Map *map, Litter **litter) {
    block_discard(map->entries.at, map->entries.capacity, litter);
    block_discard(map->index.slots, map->index.capacity * sizeof(MapSlot), litter);
    block_discard(map->old.slots, map->old.capacity * sizeof(MapSlot), litter);
    *map = (Map){0};
}

void map_free(Map *map) {
    Litter *litter = NULL;
    map_discard(map, &litter);
    litter_free_all(&litter);
}
