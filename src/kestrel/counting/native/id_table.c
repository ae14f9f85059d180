#include "id_table.h"

/* The most entries that shards should have on average. They are joined at a quarter of it. */
#define SHARD_ENTRIES 8192
#define MAX_DEPTH 22
/* The cursor passes this many slots for each new entry, which brings it back to a shard when that is due. */
#define PACE (1 / (LOAD_DUE - LOAD_NEW))
/* And this many in a call that shrinks the table. */
#define SHRINK_SLOTS (1 << 16)
/* How many minutes the floor may rise before a shard has to be replaced out of turn. */
#define SPARE_MINUTES 8
/* How many cache lines of tags are fetched ahead of a probe. */
#define LINES 3

static inline size_t shard_count(Directory directory) { return directory.shards ? (size_t)1 << directory.depth : 0; }

static inline Shard *shard_at(Directory directory, uint32_t prefix) {
    return directory.shards + (prefix >> (PREFIX_BITS - directory.depth));
}

static inline Shard *shard_of(const IdTable *table, Key key) {
    const Directory *both[] = {&table->passed, &table->ahead};
    return shard_at(*both[key_prefix(key) >= table->cursor], key_prefix(key));
}

static bool build(IdTable *table, Shard *shard, uint32_t prefix, uint32_t depth, const Shard *sources, size_t count) {
    int64_t until = Py_MAX((int64_t)table->floor + table->span, table->newest + 1) + SPARE_MINUTES;
    Plan plan = {prefix, depth, table->floor, (int32_t)Py_MIN(until, END_OF_TIME)};
    if (!shard_build(shard, &table->arena, plan, sources, count)) return false;
    table->entries += shard_entries(shard);
    return true;
}

static void drop(IdTable *table, Shard *shard) {
    table->entries -= shard_entries(shard);
    arena_give_back(&table->arena, shard->tags);
    *shard = (Shard){0};
}

static bool replace_out_of_turn(IdTable *table, Shard *shard, uint32_t prefix) {
    Shard old = *shard;
    if (!build(table, shard, prefix, (prefix < table->cursor ? table->passed : table->ahead).depth, &old, 1))
        return false;
    drop(table, &old);
    return true;
}

static bool begin_round(IdTable *table) {
    uint32_t depth = table->ahead.depth;
    size_t each = table->entries >> depth;
    depth += (each > SHARD_ENTRIES && depth < MAX_DEPTH) - (each < SHARD_ENTRIES / 4 && depth > 0);
    table->passed = (Directory){calloc((size_t)1 << depth, sizeof(Shard)), depth};
    return table->passed.shards;
}

/* Replaces the shard at the cursor with one or two, or two with one. If memory runs out, nothing changes. */
static bool step(IdTable *table) {
    if (!table->passed.shards && !begin_round(table)) return false;
    uint32_t from = table->ahead.depth, to = table->passed.depth;
    Shard *sources = shard_at(table->ahead, table->cursor), *targets = shard_at(table->passed, table->cursor);
    size_t count = from > to ? 2 : 1;
    for (uint32_t i = 0; i < (to > from ? 2 : 1); i++) {
        if (build(table, &targets[i], table->cursor + (i << (PREFIX_BITS - to)), to, sources, count)) continue;
        drop(table, targets);
        return false;
    }
    for (size_t i = 0; i < count; i++) {
        table->due -= Py_MAX(sources[i].slots, BURST);
        drop(table, &sources[i]);
    }
    table->cursor += 1u << (PREFIX_BITS - Py_MIN(from, to));
    if (table->cursor >> PREFIX_BITS) {
        free(table->ahead.shards);
        table->ahead = table->passed;
        table->passed = (Directory){0};
        table->cursor = 0;
    }
    return true;
}

static bool advance(IdTable *table, int64_t slots) {
    for (table->due += slots; table->due > 0;)
        if (!step(table)) return false;
    return true;
}

/* A record on its way through the table. */
typedef struct {
    Shard *shard;
    uint8_t *entry;
    size_t record;
} Visit;

typedef struct {
    const Key *keys;
    const int64_t *minute;
    const uint8_t *late;
    uint8_t *flags;
    size_t records;
} Batch;

static inline bool is_late(const Batch *batch, size_t record) { return batch->late && batch->late[record]; }

static inline uint8_t *claim(Shard *shard, size_t slot, Key key) {
    shard->tags[slot] = key_tag(key);
    shard->room--;
    return shard_entry(shard, slot);
}

static inline void store(const Batch *batch, Visit visit) {
    Key key = batch->keys[visit.record];
    uint64_t rest = make_rest(visit.shard, key_prefix(key), batch->minute[visit.record], is_late(batch, visit.record));
    entry_write(visit.shard, visit.entry, key.low, rest);
}

/* Follows a probe path from `*slot` to its next slot with this tag, or else to the free one that ends it. */
static ALWAYS_INLINE bool find_tag(const Shard *shard, uint16_t tag, size_t *slot) {
    for (size_t at = *slot;;) {
        uint32_t alike = shard_match(shard, at, tag), stops = alike | shard_match(shard, at, 0);
        if (!stops) at += STRIDE;
        else if ((*slot = at + (size_t)__builtin_ctz(stops)) >= shard->slots) at = 0;
        else return alike & stops & -stops;
    }
}

/* Compares a record with the entries that have its tag, and remembers it if none has its minute too. */
static uint8_t examine(const IdTable *table, const Batch *batch, Visit visit) {
    Shard *shard = visit.shard;
    Key key = batch->keys[visit.record];
    int64_t minute = batch->minute[visit.record];
    int64_t from = Py_MAX(minute - table->window, table->floor), to = minute + table->window;
    bool known = minute < table->floor;
    uint8_t flags = 0;
    size_t slot = shard_home(shard, key);
    for (; find_tag(shard, key_tag(key), &slot); slot++) {
        uint8_t *entry = shard_entry(shard, slot);
        uint64_t rest = entry_rest(shard, entry);
        int64_t seen = rest_minute(shard, rest);
        if (load_word(entry) != key.low || kept_prefix(shard, rest ^ key_prefix(key)) || seen < from || seen > to)
            continue;
        flags |= rest_late(shard, rest) ? DUPLICATE | ECHOES_LATE : DUPLICATE;
        known |= seen == minute;
        if (seen == minute && is_late(batch, visit.record)) store(batch, (Visit){shard, entry, visit.record});
    }
    if (known) return flags;
    store(batch, (Visit){shard, claim(shard, slot, key), visit.record});
    return flags | ADDED;
}

/* A prefetch waits for its page walk, and only in a tight loop do the walks overlap. */
static ALWAYS_INLINE void prefetch_some(const IdTable *table, const Key *keys, size_t count) {
    const Shard *shards[BURST];
    uintptr_t tags[BURST];
    for (size_t i = 0; i < count; i++) __builtin_prefetch(shards[i] = shard_of(table, keys[i]), 1);
    for (size_t i = 0; i < count; i++)
        tags[i] = (uintptr_t)shards[i]->tags + shard_home(shards[i], keys[i]) * sizeof(uint16_t);
    for (size_t i = 0; i < count; i++)
        for (size_t line = 0; line < LINES; line++) prefetch_at((void *)tags[i], 64 * line);
}

/* Marks at most BURST records, in stages, so that their cache misses overlap.
 *
 * Nearly every record is new, which the tags alone show. The others are examined last, in order. That changes no
 * verdict: once a record has met its tag, so does every later record with its key. */
static bool mark_some(IdTable *table, const Batch batch, size_t start, size_t end) {
    Visit fresh[BURST], alike[BURST];
    size_t added = 0, suspects = 0;
    prefetch_some(table, batch.keys + end, Py_MIN(BURST, batch.records - end));
    for (size_t i = start; i < end; i++) {
        Shard *shard = shard_of(table, batch.keys[i]);
        bool fits = shard->room >= BURST && batch.minute[i] < shard->until;
        if (!fits && !replace_out_of_turn(table, shard, key_prefix(batch.keys[i]))) return false;
        fresh[i - start].shard = shard;
    }
    for (size_t i = start; i < end; i++) {
        Shard *shard = fresh[i - start].shard;
        size_t slot = shard_home(shard, batch.keys[i]);
        batch.flags[i] = 0;
        if (find_tag(shard, key_tag(batch.keys[i]), &slot)) {
            alike[suspects++] = (Visit){shard, shard_entry(shard, slot), i};
        } else if (batch.minute[i] >= table->floor) {
            fresh[added++] = (Visit){shard, claim(shard, slot, batch.keys[i]), i};
            batch.flags[i] = ADDED;
        }
    }
    for (size_t i = 0; i < added; i++) __builtin_prefetch(fresh[i].entry, 1);
    for (size_t i = 0; i < suspects; i++) __builtin_prefetch(alike[i].entry);
    for (size_t i = 0; i < added; i++) store(&batch, fresh[i]);
    for (size_t i = 0; i < suspects; i++)
        added += (batch.flags[alike[i].record] = examine(table, &batch, alike[i])) >= ADDED;
    table->entries += added;
    return advance(table, (int64_t)((double)added * PACE));
}

bool id_table_mark(IdTable *table, const Key *keys, const int64_t *minute, const uint8_t *late, uint8_t *flags,
                   size_t records) {
    if (!table->ahead.shards && !(table->ahead.shards = calloc(1, sizeof(Shard)))) return false;
    Batch batch = {keys, minute, late, flags, records};
    prefetch_some(table, keys, Py_MIN(BURST, records));
    for (size_t start = 0; start < records; start += BURST)
        if (!mark_some(table, batch, start, Py_MIN(start + BURST, records))) return false;
    return true;
}

void id_table_shrink(IdTable *table, size_t live) {
    bool expired = live < table->entries - table->entries / 4;
    bool sparse = table->ahead.depth && table->entries >> table->ahead.depth < SHARD_ENTRIES / 8;
    if (!live) id_table_clear(table);
    /* Without memory to spare, the table stays as it is. */
    else if (expired || sparse) advance(table, (int64_t)Py_MIN(SHRINK_SLOTS, 2 * table->entries) - table->due);
}

void id_table_clear(IdTable *table) {
    for (size_t i = 0; i < shard_count(table->passed); i++) drop(table, &table->passed.shards[i]);
    for (size_t i = 0; i < shard_count(table->ahead); i++) drop(table, &table->ahead.shards[i]);
    free(table->passed.shards);
    free(table->ahead.shards);
    *table = (IdTable){.window = table->window, .span = table->span, .floor = table->floor};
}

size_t id_table_bytes(const IdTable *table) {
    return table->arena.bytes + (shard_count(table->passed) + shard_count(table->ahead)) * sizeof(Shard);
}
