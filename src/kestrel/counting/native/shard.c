#include "shard.h"

#include <sys/mman.h>

/* The share of slots in use, after a rebuild and before the next. With 17 bytes a slot, that is 19 to 25 an id. */
#define LOAD_AFTER 0.68
#define LOAD_LIMIT 0.9

/* Large tables are mapped, so that their memory goes straight back to the system. */
#define MAPPED_BYTES (256 << 10)

static void *allocate(size_t bytes) {
    if (bytes < MAPPED_BYTES) return calloc(1, bytes);
    void *memory = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED) return NULL;
#ifdef MADV_HUGEPAGE
    madvise(memory, bytes, MADV_HUGEPAGE);
#endif
#ifdef MADV_POPULATE_WRITE
    madvise(memory, bytes, MADV_POPULATE_WRITE);
#endif
    return memory;
}

void shard_free(Shard *shard) {
    if (shard_bytes(shard) < MAPPED_BYTES) free(shard->entries);
    else munmap(shard->entries, shard_bytes(shard));
    *shard = (Shard){0};
}

static inline bool is_live(const Shard *shard, size_t slot, int32_t floor) {
    return (shard->tags[slot] != 0) & ((int32_t)(shard->entries[slot].stamp / 2) >= floor);
}

bool shard_rebuild(Shard *shard, int32_t floor, size_t number) {
    Shard old = *shard;
    size_t live = old.used;
    if (old.oldest < floor)
        for (size_t slot = live = 0; slot < shard_slots(&old); slot++) live += is_live(&old, slot, floor);
    /* Shards fill at the same rate. Sizing them a little apart keeps them from all growing in the same batch. */
    double load = LOAD_AFTER + (live < 1024 ? 0.1 * (double)number / SHARDS - 0.1 : 0);
    size_t groups = (size_t)((double)live / load) / GROUP + 1;
    if (groups > UINT32_MAX / GROUP) return false;

    Shard new = {.groups = (uint32_t)groups, .used = (uint32_t)live, .limit = (uint32_t)(groups * GROUP * LOAD_LIMIT)};
    if (!(new.entries = allocate(shard_bytes(&new)))) return false;
    new.tags = (uint8_t *)(new.entries + shard_slots(&new));
    new.oldest = live ? Py_MAX(old.oldest, floor) : END_OF_TIME;
    new.newest = old.newest;
    for (size_t slot = 0; slot < shard_slots(&old); slot++) {
        if (!is_live(&old, slot, floor)) continue;
        size_t at = shard_home(&new, old.entries[slot].high);
        uint64_t vacant;
        while (!(vacant = bytes_equal(load_word(new.tags + at), 0))) at = shard_next(&new, at);
        uint64_t tags = load_word(new.tags + at) | (uint64_t)old.tags[slot] << 8 * first_byte(vacant);
        memcpy(new.tags + at, &tags, sizeof tags); /* As a whole word, so that the next load of it does not stall. */
        new.entries[at + first_byte(vacant)] = old.entries[slot];
    }
    shard_free(shard);
    *shard = new;
    return true;
}
