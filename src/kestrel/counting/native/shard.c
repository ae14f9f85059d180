#include "shard.h"

#include <sys/mman.h>

/* The share of slots in use, after a rebuild and before the next. With 17 bytes a slot, that is 19 to 25 an id. */
#define LOAD_AFTER 0.68
#define LOAD_LIMIT 0.9

/* Large tables are mapped, so that their memory goes straight back to the system. */
#define MAPPED_BYTES (128 << 10)
/* Probes land anywhere, so with small pages nearly each one would miss the TLB. */
#define HUGE_PAGE (2 << 20)

static void *allocate(size_t bytes) {
    if (bytes < MAPPED_BYTES) return calloc(1, bytes);
    size_t page = (size_t)getpagesize();
    bytes = (bytes + page - 1) / page * page;
    uint8_t *mapped = mmap(NULL, bytes + HUGE_PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (mapped == MAP_FAILED) return NULL;
    size_t skipped = -(uintptr_t)mapped % HUGE_PAGE;
    if (skipped) munmap(mapped, skipped);
    munmap(mapped + skipped + bytes, HUGE_PAGE - skipped);
#ifdef MADV_HUGEPAGE
    madvise(mapped + skipped, bytes, MADV_HUGEPAGE);
#endif
#ifdef MADV_POPULATE_WRITE
    madvise(mapped + skipped, bytes, MADV_POPULATE_WRITE);
#endif
    return mapped + skipped;
}

void shard_free(Shard *shard) {
    if (shard_bytes(shard) < MAPPED_BYTES) free(shard->tags);
    else munmap(shard->tags, shard_bytes(shard));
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
    /* Shards fill at the same rate. Starting them at different sizes keeps them from all growing in one batch. */
    double load = LOAD_AFTER - (live < 4096 ? 0.03 * (double)number / SHARDS : 0);
    size_t groups = (size_t)((double)live / load) / GROUP + 1;
    if (groups > UINT32_MAX / GROUP) return false;

    Shard new = {.groups = (uint32_t)groups, .used = (uint32_t)live, .limit = (uint32_t)(groups * GROUP * LOAD_LIMIT)};
    if (!(new.tags = allocate(shard_bytes(&new)))) return false;
    new.entries = (Entry *)(new.tags + shard_slots(&new));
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
