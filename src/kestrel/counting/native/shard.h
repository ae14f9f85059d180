/* One of the small hash tables that make up an id table. It never grows: a new one is built in its place.
 *
 * An id has an entry for each minute in which it was seen, and all of them lie on its one probe path.
 * Of its 128-bit key, 110 bits are compared: a tag of 16, the low 64, and a prefix of 30. The first `depth` bits of the
 * prefix choose the shard, and are not stored. So the larger the table, the narrower its entries.
 */
#pragma once

#include "arena.h"
#include "vectors.h"

#define PREFIX_BITS 30
/* Probes start at a multiple of this many slots, and read this many tags at a time. */
#define GROUP 8
#define STRIDE 32
/* A shard is built with room for at least twice this many more entries. */
#define BURST 64

/* The share of slots in use in a new shard, when it is due to be replaced, and when it must be. */
#define LOAD_NEW 0.72
#define LOAD_DUE 0.89
#define LOAD_LIMIT 0.96

/* All zeros has no entries and no room. */
typedef struct {
    /* 0 marks a free slot. STRIDE more zeros follow, and then the entries. */
    uint16_t *tags;
    uint32_t slots, groups, room;
    /* The half-open range of minutes that an entry can express. */
    int32_t base, until;
    /* An entry is the key's low word, then `width - 8` bytes: `kept` bits of the prefix, a late bit and the minute. */
    uint8_t width, kept;
} Shard;

static inline uint32_t key_prefix(Key key) { return (uint32_t)(key.high >> (64 - PREFIX_BITS)); }

static inline uint16_t key_tag(Key key) { return Py_MAX((uint16_t)key.high, 1); }

static inline size_t home_group(size_t groups, uint64_t low) { return (low >> 32) * groups >> 32; }

static inline size_t shard_home(const Shard *shard, Key key) { return home_group(shard->groups, key.low) * GROUP; }

static inline size_t shard_limit(size_t slots) { return (size_t)((double)slots * LOAD_LIMIT); }

static inline size_t shard_entries(const Shard *shard) { return shard_limit(shard->slots) - shard->room; }

/* Which of the STRIDE slots from `slot` on have this tag. */
static inline uint32_t shard_match(const Shard *shard, size_t slot, uint16_t tag) {
    Shorts tags[4];
    for (int i = 0; i < 4; i++) tags[i] = (Shorts)load_bytes(shard->tags + slot + i * GROUP) == (int16_t)tag;
    return short_lanes(tags[0], tags[1]) | short_lanes(tags[2], tags[3]) << 16;
}

static inline uint8_t *shard_entry(const Shard *shard, size_t slot) {
    return (uint8_t *)(shard->tags + shard->slots + STRIDE) + slot * shard->width;
}

/* What follows an entry's low word, as a number. */
static inline uint64_t entry_rest(const Shard *shard, const uint8_t *entry) {
    return load_word(entry + shard->width - 8) >> (128 - 8 * shard->width);
}

static inline void entry_write(const Shard *shard, uint8_t *entry, uint64_t low, uint64_t rest) {
    rest <<= 128 - 8 * shard->width;
    memcpy(entry + shard->width - 8, &rest, sizeof rest);
    memcpy(entry, &low, sizeof low);
}

static inline uint32_t kept_prefix(const Shard *shard, uint64_t rest) { return rest & ((1u << shard->kept) - 1); }

static inline bool rest_late(const Shard *shard, uint64_t rest) { return rest >> shard->kept & 1; }

static inline int64_t rest_minute(const Shard *shard, uint64_t rest) {
    return shard->base + (int64_t)(rest >> shard->kept >> 1);
}

static inline uint64_t make_rest(const Shard *shard, uint32_t prefix, int64_t minute, bool late) {
    return ((uint64_t)(minute - shard->base) * 2 + late) << shard->kept | kept_prefix(shard, prefix);
}

/* What a new shard is to hold. */
typedef struct {
    /* The prefixes whose first `depth` bits are those of `prefix`. */
    uint32_t prefix, depth;
    /* Entries before minute `floor` are dropped, and minutes before `until` must fit. */
    int32_t floor, until;
} Plan;

/* Builds a shard from the one that covers its prefixes, or from two that each cover half. False if out of memory. */
bool shard_build(Shard *shard, Arena *arena, Plan plan, const Shard *sources, size_t count);
