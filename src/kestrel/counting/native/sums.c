/* The loops of sums.py: numbering campaigns, counting them in a table, and adding up sorted words. */
#include "map.h"
#include "module.h"
#include "tally.h"
#include "views.h"

/* Numbers each pair of advertiser and campaign from 1, and keeps their names, joined by a byte. */
typedef struct {
    PyObject_HEAD
    Map known;
    Buffer names, bounds;
    uint8_t separator;
} Pairs;

static bool add_bound(Pairs *self) {
    int32_t bound = (int32_t)self->names.size;
    if (self->names.size > INT32_MAX) return PyErr_Format(PyExc_OverflowError, "too many names for one table");
    return buffer_append(&self->bounds, &bound, sizeof bound);
}

/* 0 on failure. */
static uint32_t number_of(Pairs *self, Key key, Slice advertiser, Slice campaign) {
    const Key *entry = map_find(&self->known, key, sizeof key);
    if (entry) return (uint32_t)(entry - (Key *)self->known.entries.at) + 1;
    bool kept = buffer_append(&self->names, advertiser.at, advertiser.size) &&
                buffer_append(&self->names, &self->separator, 1) &&
                buffer_append(&self->names, campaign.at, campaign.size) && add_bound(self);
    return kept && map_add(&self->known, key, sizeof key) ? self->known.count : 0;
}

/* A record's pair is that of its leader: the first with its campaign since that campaign last had another advertiser.
 * Archives are sorted by advertiser, so leaders are few. They are numbered from 1, and 0 stands for "not selected".
 * Returns how many there are. */
static uint32_t find_leaders(const Text advertisers, const Text campaigns, const uint8_t *where, uint64_t *last,
                             uint32_t *restrict leaders, uint32_t *restrict leader_of) {
    uint32_t count = 0;
    for (size_t i = 0; i < advertisers.records; i++) {
        uint64_t advertiser = text_code(&advertisers, i) + 1, *slot = &last[text_code(&campaigns, i)];
        if (__builtin_expect(*slot >> 32 != advertiser, 0) && where[i]) {
            leaders[++count] = (uint32_t)i;
            *slot = advertiser << 32 | count;
        }
        leader_of[i] = (uint32_t)*slot & -(uint32_t)(where[i] != 0);
    }
    return count;
}

/* Replaces each leader's record with its pair's number. */
static bool number_leaders(Pairs *self, const Text *advertisers, const Text *campaigns, uint32_t *leaders,
                           size_t count) {
    enum { BLOCK = 32 };
    SCOPED_HASHER advertiser_keys = hasher_new(advertisers);
    for (uint32_t *block = leaders; block < leaders + count; block += BLOCK) {
        Key keys[BLOCK];
        size_t size = Py_MIN(BLOCK, (size_t)(leaders + count - block));
        for (size_t i = 0; i < size; i++) {
            keys[i] = key_join(hasher_key(&advertiser_keys, block[i]), key_of(text_at(campaigns, block[i])));
            map_prefetch_slot(&self->known, keys[i]);
        }
        for (size_t i = 0; i < size; i++) map_prefetch_entry(&self->known, keys[i], sizeof(Key));
        for (size_t i = 0; i < size; i++) {
            block[i] = number_of(self, keys[i], text_at(advertisers, block[i]), text_at(campaigns, block[i]));
            if (!block[i]) return false;
        }
    }
    return true;
}

static PyObject *pairs_number(Pairs *self, PyObject *args) {
    PyObject *advertiser_text, *campaign_text, *mask, *output;
    if (!PyArg_ParseTuple(args, "OOOO", &advertiser_text, &campaign_text, &mask, &output)) return NULL;
    SCOPED_VIEWS(views);
    Text advertisers = view_text(&views, advertiser_text), campaigns = view_text(&views, campaign_text);
    size_t records = advertisers.records;
    const uint8_t *where = view_array(&views, mask, records);
    uint32_t *numbers = view_output(&views, output, records * sizeof *numbers);
    if (views.failed) return NULL;
    if (campaigns.records != records) return PyErr_Format(PyExc_TypeError, "the columns differ in length");

    SCOPED_BUFFER last = {calloc(campaigns.values + 1, sizeof(uint64_t))}, scratch = {0};
    uint32_t *leaders = (uint32_t *)buffer_reserve(&scratch, (records + 1) * sizeof *leaders);
    if (!last.at || !leaders) return PyErr_NoMemory();
    uint32_t count = find_leaders(advertisers, campaigns, where, (uint64_t *)last.at, leaders, numbers);
    if (!number_leaders(self, &advertisers, &campaigns, leaders + 1, count)) return NULL;
    leaders[0] = 0;
    for (size_t i = 0; i < records; i++) numbers[i] = leaders[numbers[i]];
    return PyLong_FromUnsignedLong(self->known.count);
}

static PyObject *pairs_names(Pairs *self, PyObject *unused) {
    return Py_BuildValue("INN", self->known.count, buffer_to_bytes(&self->bounds), buffer_to_bytes(&self->names));
}

static PyObject *pairs_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    char separator;
    if (!PyArg_ParseTuple(args, "c", &separator)) return NULL;
    SCOPED_OBJECT *self = type->tp_alloc(type, 0);
    if (!self || !add_bound((Pairs *)self)) return NULL;
    ((Pairs *)self)->separator = (uint8_t)separator;
    return Py_NewRef(self);
}

static void pairs_dealloc(Pairs *self) {
    map_free(&self->known);
    buffer_free(&self->names);
    buffer_free(&self->bounds);
    Py_TYPE(self)->tp_free(self);
}

DEFINE_TYPE(Pairs, pairs_new, pairs_dealloc, METHOD("number", pairs_number, METH_VARARGS),
            METHOD("names", pairs_names, METH_NOARGS));

PyObject *count_pairs(PyObject *module, PyObject *args) {
    PyObject *pair_array, *kind_array, *output;
    if (!PyArg_ParseTuple(args, "OOO", &pair_array, &kind_array, &output)) return NULL;
    SCOPED_VIEWS(views);
    Slice kinds = view_bytes(&views, kind_array);
    const uint32_t *pairs = view_array(&views, pair_array, kinds.size * sizeof *pairs);
    size_t cells = view_bytes(&views, output).size / sizeof(uint32_t);
    uint32_t *restrict counts = view_output(&views, output, cells * sizeof *counts);
    if (views.failed) return NULL;
    for (size_t i = 0; i < kinds.size; i++) {
        size_t cell = (size_t)pairs[i] * COUNTS + kinds.at[i];
        if (cell >= cells) return PyErr_Format(PyExc_ValueError, "a pair lies beyond the table");
        counts[cell]++;
    }
    Py_RETURN_NONE;
}

/* A word is a key, `minute_bits` of minutes since `first`, and two bits that name a count. */
static ALWAYS_INLINE bool sum_words_of(size_t width, Slice words, unsigned minute_bits, uint32_t first, uint32_t *out,
                                       size_t rows) {
    uint64_t previous = UINT64_MAX, minute_mask = (1ull << minute_bits) - 1;
    uint32_t *keys = out, *minutes = out + rows, *counts = out + 2 * rows;
    size_t row = SIZE_MAX;
    for (size_t at = 0; at + width <= words.size; at += width) {
        uint64_t word = 0;
        memcpy(&word, words.at + at, width);
        uint64_t cell = word / COUNTS;
        row += cell != previous;
        if (row >= rows) return false;
        previous = cell;
        keys[row] = (uint32_t)(cell >> minute_bits);
        minutes[row] = first + (uint32_t)(cell & minute_mask);
        counts[word % COUNTS * rows + row]++;
    }
    return row + 1 == rows;
}

PyObject *sum_words(PyObject *module, PyObject *args) {
    PyObject *source, *output;
    int wide;
    unsigned minute_bits, first, rows;
    if (!PyArg_ParseTuple(args, "OpIIIO", &source, &wide, &minute_bits, &first, &rows, &output)) return NULL;
    SCOPED_VIEWS(views);
    Slice words = view_bytes(&views, source);
    uint32_t *out = view_output(&views, output, (2 + COUNTS) * (size_t)rows * sizeof *out);
    if (views.failed) return NULL;
    bool fits = minute_bits < 32 && (wide ? sum_words_of(8, words, minute_bits, first, out, rows)
                                          : sum_words_of(4, words, minute_bits, first, out, rows));
    return fits ? Py_NewRef(Py_None) : PyErr_Format(PyExc_ValueError, "the words do not make that many rows");
}
