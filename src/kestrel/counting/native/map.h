/* A hash table that only grows. Its entries begin with their Key, lie in one array and are numbered from 1. */
#pragma once

#include "base.h"

typedef struct {
    /* Having part of the key here spares most visits to the entries, both to probe and to grow. */
    uint32_t hash, number;
} MapSlot;

/* All zeros is an empty map. */
typedef struct {
    Buffer entries;
    MapSlot *slots;
    uint32_t count, capacity;
} Map;

static inline void *map_entry(const Map *map, uint32_t number, size_t entry_size) {
    return map->entries.at + (number - 1) * entry_size;
}

static inline uint32_t map_hash(Key key) { return (uint32_t)(key.high >> 32); }

static inline uint32_t map_home(const Map *map, uint32_t hash) {
    return (uint32_t)((uint64_t)hash * map->capacity >> 32);
}

static inline void *map_find(const Map *map, Key key, size_t entry_size) {
    if (!map->count) return NULL;
    for (uint32_t at = map_home(map, map_hash(key)); map->slots[at].number; at = (at + 1) & (map->capacity - 1)) {
        if (map->slots[at].hash != map_hash(key)) continue;
        Key *entry = map_entry(map, map->slots[at].number, entry_size);
        if (keys_equal(*entry, key)) return entry;
    }
    return NULL;
}

/* To overlap cache misses, call the first of these for a block of keys, then the second, and then find them. */
static ALWAYS_INLINE void map_prefetch_slot(const Map *map, Key key) {
    if (map->count) __builtin_prefetch(&map->slots[map_home(map, map_hash(key))]);
}

static ALWAYS_INLINE void map_prefetch_entry(const Map *map, Key key, size_t entry_size) {
    uint32_t number = map->count ? map->slots[map_home(map, map_hash(key))].number : 0;
    if (!number) return;
    __builtin_prefetch(map_entry(map, number, entry_size), 1);
    __builtin_prefetch((uint8_t *)map_entry(map, number + 1, entry_size) - 1, 1);
}

/* Adds a zeroed entry for a new key, which may move the others. NULL with MemoryError set on failure. */
void *map_add(Map *map, Key key, size_t entry_size);
void map_free(Map *map);

static inline size_t map_bytes(const Map *map) { return map->entries.capacity + map->capacity * sizeof(MapSlot); }
