#include "map.h"

static void place(Map *map, MapSlot slot) {
    uint32_t at = map_home(map, slot.hash);
    while (map->slots[at].number) at = (at + 1) & (map->capacity - 1);
    map->slots[at] = slot;
}

static bool grow(Map *map) {
    Map old = *map;
    uint32_t capacity = old.capacity ? old.capacity * 2 : 8;
    MapSlot *slots = capacity ? calloc(capacity, sizeof(MapSlot)) : NULL;
    if (!slots) return PyErr_NoMemory();
    map->slots = slots;
    map->capacity = capacity;
    for (uint32_t at = 0; at < old.capacity; at++)
        if (old.slots[at].number) place(map, old.slots[at]);
    free(old.slots);
    return true;
}

void *map_add(Map *map, Key key, size_t entry_size) {
    if (map->count >= map->capacity / 2 && !grow(map)) return NULL;
    Key *entry = (Key *)buffer_reserve(&map->entries, entry_size);
    if (!entry) return NULL;
    map->entries.size += entry_size;
    memset(entry, 0, entry_size);
    *entry = key;
    place(map, (MapSlot){map_hash(key), ++map->count});
    return entry;
}

void map_free(Map *map) {
    buffer_free(&map->entries);
    free(map->slots);
    *map = (Map){0};
}
