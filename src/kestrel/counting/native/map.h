/* A hash table that only grows. Its entries begin with their Key, lie in one array and are numbered from 1.
 *
 * When its index is half full, the keys move to a larger one a few at a time, so that no call pauses.
 */
#pragma once

#include "blocks.h"

typedef struct {
    /* Having part of the key here spares most visits to the entries, both to probe and to grow. */
    uint32_t hash, number;
} MapSlot;

typedef struct {
    MapSlot *slots;
    /* A power of two. */
    uint32_t capacity;
} MapIndex;

/* All zeros is an empty map. */
typedef struct {
    /* Only map.c may resize it. */
    Buffer entries;
    MapIndex index, old;
    /* Hashes below this are still in the old index. */
    uint64_t unmoved;
    uint32_t count;
    /* Lets the index get three quarters full, which saves memory and lengthens searches. */
    bool dense;
} Map;

static inline void *map_entry(const Map *map, uint32_t number, size_t entry_size) {
    return map->entries.at + (number - 1) * entry_size;
}

static inline uint32_t map_hash(Key key) { return (uint32_t)(key.high >> 32); }

static inline MapIndex map_index(const Map *map, Key key) {
    return map_hash(key) < map->unmoved ? map->old : map->index;
}

static inline uint32_t map_home(MapIndex index, uint32_t hash) {
    return (uint32_t)((uint64_t)hash * index.capacity >> 32);
}

static inline uint32_t map_next(MapIndex index, uint32_t at) { return (at + 1) & (index.capacity - 1); }

static inline MapSlot *map_first_slot(const Map *map, Key key) {
    MapIndex index = map_index(map, key);
    return &index.slots[map_home(index, map_hash(key))];
}

static inline void *map_find(const Map *map, Key key, size_t entry_size) {
    if (!map->count) return NULL;
    MapIndex index = map_index(map, key);
    for (uint32_t at = map_home(index, map_hash(key)); index.slots[at].number; at = map_next(index, at)) {
        if (index.slots[at].hash != map_hash(key)) continue;
        Key *entry = map_entry(map, index.slots[at].number, entry_size);
        if (keys_equal(*entry, key)) return entry;
    }
    return NULL;
}

/* To overlap cache misses, call the first of these for a block of keys, then the second, and then find them. */
static ALWAYS_INLINE void map_prefetch_slot(const Map *map, Key key) {
    if (map->count) __builtin_prefetch(map_first_slot(map, key));
}

static ALWAYS_INLINE void map_prefetch_entry(const Map *map, Key key, size_t entry_size) {
    uint32_t number = map->count ? map_first_slot(map, key)->number : 0;
    if (!number) return;
    __builtin_prefetch(map_entry(map, number, entry_size), 1);
    __builtin_prefetch((uint8_t *)map_entry(map, number + 1, entry_size) - 1, 1);
}

/* Adds a zeroed entry for a new key, which may move the others. NULL with MemoryError set on failure. */
void *map_add(Map *map, Key key, size_t entry_size);
/* Both leave it empty. */
void map_free(Map *map);
void map_discard(Map *map, Litter **litter);

static inline size_t map_bytes(const Map *map) {
    return map->entries.capacity + ((size_t)map->index.capacity + map->old.capacity) * sizeof(MapSlot);
}
