/* Recent ids, in tables that never grow or drop anything. An id has an entry for each minute in which it was seen. */
#include "id_table.h"

/* An id's first entries lie on one probe path. Any more go by stretches of minutes, so that no path gets long. */
#define CROWD 8
/* A cache line of slots, which fills from its start. */
#define BUCKET 16

typedef uint32_t Slots __attribute__((vector_size(16)));

typedef struct {
    /* 0 if free. Otherwise the bits of `numbers` hold an entry's number, from 1, and the rest are of its key. */
    uint32_t *slots, numbers;
    Entry *entries;
    size_t size, count;
    int64_t window, floor;
} Table;

typedef struct {
    Key key;
    int64_t minute;
    Reach reach;
    uint8_t flags;
    size_t copies;
    /* The entry that has its minute too. */
    Entry *twin;
} Search;

/* As in a run's first filter, so that keys in the order of `high` pass through both from end to end. */
static inline uint32_t *home(const Table *table, Key key, uint64_t path) {
    return table->slots + BUCKET * scaled(key.high + path * 0x9e3779b97f4a7c15ull, table->size / BUCKET);
}

/* Judges a record by its copies on one path, and returns the free slot that ends the path. */
static ALWAYS_INLINE uint32_t *walk(const Table *table, Search *search, uint64_t path) {
    uint32_t tag = (uint32_t)search->key.high & ~table->numbers, *slots = home(table, search->key, path);
    for (;; slots = slots + BUCKET < table->slots + table->size ? slots + BUCKET : table->slots) {
        Slots some, sums = {0};
        for (int at = 0; at < BUCKET; at += 4) {
            memcpy(&some, slots + at, sizeof some);
            sums -= (Slots)(some == 0) + ((Slots)((some & ~table->numbers) == tag) << 8);
        }
        uint32_t sum = sums[0] + sums[1] + sums[2] + sums[3], used = BUCKET - sum % 256, alike = sum / 256;
        for (uint32_t at = 0; alike && at < used; at++) {
            Entry *entry = &table->entries[(slots[at] & table->numbers) - 1];
            if ((slots[at] & ~table->numbers) != tag || !keys_equal(entry->key, search->key)) continue;
            search->copies++;
            search->flags |= judge(search->reach, entry->stamp);
            if (entry->stamp / 2 == search->minute) search->twin = entry;
        }
        if (used < BUCKET) return slots + used;
    }
}

static ALWAYS_INLINE uint8_t mark(Table *table, Key key, int64_t minute, bool late, bool remember) {
    Search search = {key, minute, reach_of(minute, table->window, table->floor)};
    uint32_t *free = walk(table, &search, 0);
    if (search.copies >= CROWD) {
        uint64_t stretch = 2 + (uint64_t)(minute / (table->window + 1));
        walk(table, &search, stretch - 1), walk(table, &search, stretch + 1);
        free = walk(table, &search, stretch);
    }
    if (!remember || minute < table->floor) return search.flags;
    if (search.twin) return search.twin->stamp |= late, search.flags;
    table->entries[table->count++] = (Entry){key, (uint32_t)minute * 2 + late};
    *free = ((uint32_t)key.high & ~table->numbers) | (uint32_t)table->count;
    return search.flags;
}

PyObject *mark_ids(PyObject *module, PyObject *args) {
    PyObject *tables, *key_array, *minute_array, *late_mask, *output;
    Table table = {0};
    if (!PyArg_ParseTuple(args, "O!OOOLLO", &PyList_Type, &tables, &key_array, &minute_array, &late_mask,
                          &table.window, &table.floor, &output))
        return NULL;
    SCOPED_VIEWS(views);
    Slice held = view_bytes(&views, key_array);
    size_t records = held.size / sizeof(Key);
    const Key *keys = (const Key *)held.at;
    const int64_t *minute = view_array(&views, minute_array, records * sizeof(int64_t));
    const uint8_t *late = late_mask == Py_None ? NULL : view_array(&views, late_mask, records);
    uint8_t *flags = view_output(&views, output, records);
    if (views.failed) return NULL;

    for (Py_ssize_t index = 0; index < PyList_GET_SIZE(tables); index++) {
        PyObject *slots, *entries;
        size_t capacity;
        PyObject *layout = PyList_GET_ITEM(tables, index);
        if (!PyArg_ParseTuple(layout, "OOnnn", &slots, &entries, &table.size, &capacity, &table.count)) return NULL;
        SCOPED_VIEWS(arrays);
        table.slots = view_output(&arrays, slots, table.size * sizeof(uint32_t));
        table.entries = view_output(&arrays, entries, capacity * sizeof(Entry));
        table.numbers = UINT32_MAX >> __builtin_clz((uint32_t)capacity | 1);
        bool last = index == PyList_GET_SIZE(tables) - 1;
        if (arrays.failed) return NULL;
        if (table.count + last * records > capacity || capacity >= table.size || table.size % BUCKET)
            return PyErr_Format(PyExc_ValueError, "the table has no room");
        PyThreadState *thread = unlock_if_long(records);
        /* A prefetch waits for its page walk, and only in a tight loop do the walks overlap. */
        for (size_t first = 0, fetched = 0; first < records; first += LEAD) {
            const uint32_t *homes[2 * LEAD];
            size_t count = Py_MIN(first + 2 * LEAD, records) - fetched;
            for (size_t n = 0; n < count; n++) homes[n] = home(&table, keys[fetched++], 0);
            for (size_t n = 0; n < count; n++) __builtin_prefetch(homes[n]);
            /* In a crowded table, up to a fifth of the paths go on into the next bucket. */
            for (size_t n = 0; 8 * table.count > 5 * table.size && n < count; n++) __builtin_prefetch(homes[n] + BUCKET);
            for (size_t i = first; i < Py_MIN(first + LEAD, records); i++)
                flags[i] |= mark(&table, keys[i], minute[i], late && late[i], last);
        }
        relock(thread);
    }
    return PyLong_FromSize_t(table.count);
}
