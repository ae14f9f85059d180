/* Builds a shard by a counting sort, in which no branch depends on an entry. */
#include "shard.h"

/* Both shards are out of the caches, and are gone through nearly in order. */
#define LEAD_BYTES 2048

/* An entry on its way to a new shard. */
typedef struct {
    uint32_t slot, hash;
} Move;

/* Lists the entries of `source` that belong in the new shard, and returns the end of the list. */
static Move *select_entries(const Shard source, Plan plan, Move *move) {
    /* Where a shard is split in two, the first of the bits that it keeps says which half an entry is in. */
    uint32_t half = source.kept > PREFIX_BITS - plan.depth ? 1u << (source.kept - 1) : 0, side = plan.prefix & half;
    uint64_t oldest = make_rest(&source, 0, plan.floor, false);
    for (uint32_t slot = 0; slot < source.slots; slot++) {
        const uint8_t *entry = shard_entry(&source, slot);
        uint64_t rest = entry_rest(&source, entry);
        prefetch_at(entry, LEAD_BYTES);
        *move = (Move){slot, (uint32_t)(load_word(entry) >> 32)};
        move += (source.tags[slot] != 0) & (rest >= oldest) & ((rest & half) == side);
    }
    return move;
}

static inline size_t group_of(Move move, size_t groups) { return home_group(groups, (uint64_t)move.hash << 32); }

/* Gives each group the slot of its first entry. Returns the number of slots, since the last groups may spill over. */
static size_t lay_out(const Move *moves, size_t entries, uint32_t *next, size_t groups) {
    for (size_t i = 0; i < entries; i++) next[group_of(moves[i], groups)]++;
    size_t end = 0;
    for (size_t group = 0; group < groups; group++) {
        size_t start = Py_MAX(end, group * GROUP);
        end = start + next[group];
        next[group] = (uint32_t)start;
    }
    return Py_MAX(end, groups * GROUP);
}

/* `prefix` has the bits that the source does not keep. */
static void copy_entries(const Shard shard, const Shard source, uint32_t prefix, const Move *move, const Move *end,
                         uint32_t *next) {
    bool alike = shard.kept == source.kept;
    uint64_t elapsed = make_rest(&source, 0, shard.base, false);
    for (; move < end; move++) {
        const uint8_t *entry = shard_entry(&source, move->slot);
        uint64_t rest = entry_rest(&source, entry) - elapsed;
        if (!alike) rest = rest >> source.kept << shard.kept | kept_prefix(&shard, prefix | kept_prefix(&source, rest));
        size_t slot = next[group_of(*move, shard.groups)]++;
        prefetch_at(shard_entry(&shard, slot), LEAD_BYTES);
        shard.tags[slot] = source.tags[move->slot];
        entry_write(&shard, shard_entry(&shard, slot), load_word(entry), rest);
    }
}

/* The narrowest entries that can express the plan's minutes. */
static Shard choose_format(Plan plan) {
    unsigned kept = PREFIX_BITS - plan.depth, bytes = kept / 8 + 1;
    while (plan.floor + (1ll << (8 * bytes - kept - 1)) < plan.until) bytes++;
    int64_t until = Py_MIN(plan.floor + (1ll << (8 * bytes - kept - 1)), END_OF_TIME);
    return (Shard){.base = plan.floor, .until = (int32_t)until, .width = (uint8_t)(8 + bytes), .kept = (uint8_t)kept};
}

bool shard_build(Shard *shard, Arena *arena, Plan plan, const Shard *sources, size_t count) {
    size_t most = 1;
    for (size_t i = 0; i < count; i++) most += shard_entries(&sources[i]);
    SCOPED_BUFFER list = {most < UINT32_MAX / 4 ? malloc(most * sizeof(Move)) : NULL};
    if (!list.at) return false;
    Move *moves[3] = {(Move *)list.at};
    for (size_t i = 0; i < count; i++) moves[i + 1] = select_entries(sources[i], plan, moves[i]);

    size_t entries = (size_t)(moves[count] - moves[0]);
    size_t groups = (size_t)Py_MAX((double)entries / LOAD_NEW, (double)(entries + 2 * BURST) / LOAD_LIMIT) / GROUP + 1;
    SCOPED_BUFFER places = {calloc(groups, sizeof(uint32_t))};
    if (!places.at) return false;
    Shard new = choose_format(plan);
    new.groups = (uint32_t)groups;
    new.slots = (uint32_t)lay_out(moves[0], entries, (uint32_t *)places.at, groups);
    new.room = (uint32_t)(shard_limit(new.slots) - entries);
    size_t tag_bytes = (new.slots + STRIDE) * sizeof *new.tags;
    if (!(new.tags = arena_take(arena, tag_bytes + (size_t)new.slots * new.width))) return false;
    memset(new.tags, 0, tag_bytes);
    for (size_t i = 0; i < count; i++)
        copy_entries(new, sources[i], (uint32_t)i << sources[i].kept, moves[i], moves[i + 1], (uint32_t *)places.at);
    *shard = new;
    return true;
}
