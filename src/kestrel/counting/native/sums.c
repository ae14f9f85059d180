/* The two loops of sums.py: numbering campaigns, and adding up sorted words. */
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
static uint32_t number_of(Pairs *self, Key advertiser_key, Slice advertiser, Slice campaign) {
    Key key = key_join(advertiser_key, key_of(campaign));
    const Key *entry = map_find(&self->known, key, sizeof key);
    if (entry) return (uint32_t)(entry - (Key *)self->known.entries.at) + 1;
    bool kept = buffer_append(&self->names, advertiser.at, advertiser.size) &&
                buffer_append(&self->names, &self->separator, 1) &&
                buffer_append(&self->names, campaign.at, campaign.size) && add_bound(self);
    return kept && map_add(&self->known, key, sizeof key) ? self->known.count : 0;
}

static PyObject *pairs_number(Pairs *self, PyObject *args) {
    PyObject *advertiser_text, *campaign_text, *mask, *output;
    if (!PyArg_ParseTuple(args, "OOOO", &advertiser_text, &campaign_text, &mask, &output)) return NULL;
    SCOPED_VIEWS(views);
    Text advertisers = view_text(&views, advertiser_text), campaigns = view_text(&views, campaign_text);
    const uint8_t *where = view_array(&views, mask, advertisers.records);
    uint32_t *numbers = view_output(&views, output, advertisers.records * sizeof *numbers);
    if (views.failed) return NULL;
    if (campaigns.records != advertisers.records) return PyErr_Format(PyExc_TypeError, "the columns differ in length");

    /* For each value of `campaigns`, the pair that it was last in. Archives are sorted by advertiser, so that fits. */
    struct {
        uint32_t advertiser, number;
    } *last = calloc(campaigns.values + 1, sizeof *last);
    SCOPED_BUFFER owner = {(uint8_t *)last};
    if (!last) return PyErr_NoMemory();
    SCOPED_HASHER advertiser_keys = hasher_new(&advertisers);
    for (size_t i = 0; i < advertisers.records; i++) {
        uint32_t advertiser = (uint32_t)text_code(&advertisers, i);
        typeof(last) pair = &last[text_code(&campaigns, i)];
        if ((!pair->number || pair->advertiser != advertiser) && where[i]) {
            Key key = hasher_key(&advertiser_keys, i);
            pair->advertiser = advertiser;
            pair->number = number_of(self, key, text_at(&advertisers, i), text_at(&campaigns, i));
            if (!pair->number) return NULL;
        }
        numbers[i] = pair->number & -(uint32_t)(where[i] != 0);
    }
    Py_RETURN_NONE;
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

/* A word is a key, `minute_bits` of minutes since `first`, and two bits that name a count. */
static ALWAYS_INLINE bool sum_words_of(size_t width, Slice words, unsigned minute_bits, int64_t first, int64_t *out,
                                       size_t rows) {
    uint64_t previous = UINT64_MAX, minute_mask = (1ull << minute_bits) - 1;
    int64_t *keys = out, *minutes = out + rows, *counts = out + 2 * rows;
    size_t row = SIZE_MAX;
    for (size_t at = 0; at + width <= words.size; at += width) {
        uint64_t word = 0;
        memcpy(&word, words.at + at, width);
        uint64_t cell = word / COUNTS;
        row += cell != previous;
        if (row >= rows) return false;
        previous = cell;
        keys[row] = (int64_t)(cell >> minute_bits);
        minutes[row] = first + (int64_t)(cell & minute_mask);
        counts[word % COUNTS * rows + row]++;
    }
    return row + 1 == rows;
}

PyObject *sum_words(PyObject *module, PyObject *args) {
    PyObject *source, *output;
    int wide, first;
    unsigned minute_bits, rows;
    if (!PyArg_ParseTuple(args, "OpIiIO", &source, &wide, &minute_bits, &first, &rows, &output)) return NULL;
    SCOPED_VIEWS(views);
    Slice words = view_bytes(&views, source);
    int64_t *out = view_output(&views, output, (2 + COUNTS) * (size_t)rows * sizeof *out);
    if (views.failed) return NULL;
    bool fits = minute_bits < 32 && (wide ? sum_words_of(8, words, minute_bits, first, out, rows)
                                          : sum_words_of(4, words, minute_bits, first, out, rows));
    return fits ? Py_NewRef(Py_None) : PyErr_Format(PyExc_ValueError, "the words do not make that many rows");
}
