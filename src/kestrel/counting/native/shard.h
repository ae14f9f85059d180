/* One of the small hash tables that make up an IdSet. Rebuilding one is a short pause, whatever the set's size.
 *
 * An id has an entry for each minute in which it was seen, and all of them lie on its one probe path.
 * Of its 128-bit key, 6 bits choose the shard, 8 are the slot's tag, and the entry holds 96 more.
 */
#pragma once

#include "base.h"

#define SHARDS 64
#define GROUP 8

typedef struct {
    uint64_t low;
    uint32_t high;
    /* Twice the minute, plus 1 if a late record had this id in this minute. */
    uint32_t stamp;
} Entry;

typedef struct {
    /* 0 marks a free slot. A probe reads a group's tags as one word, and rarely needs an entry. */
    uint8_t *tags;
    Entry *entries;
    uint32_t groups, used, limit;
    /* Bounds on the entries' minutes. */
    int32_t oldest, newest;
} Shard;

static inline size_t shard_number(Key key) { return key.high % SHARDS; }

static inline uint8_t shard_tag(Key key) { return Py_MAX((uint8_t)(key.high >> 8), 1); }

static inline uint32_t shard_hash(Key key) { return (uint32_t)(key.high >> 32); }

/* The first slot of the group at which a probe starts. */
static inline size_t shard_home(const Shard *shard, uint32_t hash) {
    return ((uint64_t)hash * shard->groups >> 32) * GROUP;
}

static inline size_t shard_slots(const Shard *shard) { return (size_t)shard->groups * GROUP; }

static inline size_t shard_next(const Shard *shard, size_t slot) {
    return slot + GROUP < shard_slots(shard) ? slot + GROUP : 0;
}

static inline size_t shard_bytes(const Shard *shard) { return shard_slots(shard) * (1 + sizeof(Entry)); }

/* Drops the entries before minute `floor`, and resizes to leave room. False if out of memory. Needs no interpreter. */
bool shard_rebuild(Shard *shard, int32_t floor, size_t number);
void shard_free(Shard *shard);
