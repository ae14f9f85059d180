/* Counts each user's clicks in a campaign's minute, for the click cap. */
#include "map.h"
#include "minutes.h"
#include "module.h"
#include "views.h"

#define BLOCK 128

typedef struct {
    Key key;
    uint32_t seen;
} Occurrences;

typedef struct {
    PyObject_HEAD
    /* A Map of Occurrences for each minute. */
    Minutes minutes;
    /* Of the minutes last forgotten. Each batch of clicks frees some. */
    Litter *litter;
} Ranks;

static void clear_minute(void *map) { map_free(map); }

typedef struct {
    /* `clickers` and `minute` have a value for each of `records`, and the rest one for each record of the batch. */
    Hasher advertisers, campaigns, clickers;
    const uint32_t *records;
    const int64_t *minute;
    uint8_t *invalid;
    uint32_t cap;
} Clicks;

static bool cap_block(Ranks *self, const Clicks *clicks, size_t start, size_t end) {
    struct {
        size_t record;
        Map *map;
        Key key;
    } block[BLOCK], *last = block;
    for (size_t i = start; i < end; i++) {
        if (!text_at(clicks->clickers.text, i).size) continue;
        size_t record = last->record = clicks->records[i];
        if (!(last->map = minutes_state(&self->minutes, clicks->minute[i], sizeof(Map)))) return false;
        last->map->dense = true;
        Key pair = key_join(hasher_key(&clicks->advertisers, record), hasher_key(&clicks->campaigns, record));
        last->key = key_join(pair, hasher_key(&clicks->clickers, i));
        last++;
    }
    for (typeof(last) item = block; item < last; item++) map_prefetch_slot(item->map, item->key);
    for (typeof(last) item = block; item < last; item++) {
        Occurrences *entry = map_find(item->map, item->key, sizeof *entry);
        if (!entry && !(entry = map_add(item->map, item->key, sizeof *entry))) return false;
        entry->seen += entry->seen < UINT32_MAX;
        if (entry->seen > clicks->cap) clicks->invalid[item->record] = true;
    }
    return true;
}

static PyObject *ranks_cap(Ranks *self, PyObject *args) {
    PyObject *advertiser_text, *campaign_text, *minute, *record_array, *clicker_text, *output;
    unsigned cap;
    if (!PyArg_ParseTuple(args, "OOOOOIO", &advertiser_text, &campaign_text, &record_array, &minute, &clicker_text,
                          &cap, &output))
        return NULL;
    SCOPED_VIEWS(views);
    Text advertisers = view_text(&views, advertiser_text), campaigns = view_text(&views, campaign_text);
    Text clickers = view_text(&views, clicker_text);
    size_t records = advertisers.records, count = clickers.records;
    Clicks clicks = {.records = view_array(&views, record_array, count * sizeof(uint32_t)), .cap = cap};
    clicks.minute = view_array(&views, minute, count * sizeof(int64_t));
    clicks.invalid = view_output(&views, output, records);
    if (views.failed) return NULL;
    if (campaigns.records != records) return PyErr_Format(PyExc_TypeError, "the columns differ in length");
    for (size_t i = 0; i < count; i++)
        if (clicks.records[i] >= records) return PyErr_Format(PyExc_IndexError, "there is no such record");

    litter_free_some(&self->litter);
    SCOPED_HASHER advertiser_keys = hasher_for(&advertisers, count), campaign_keys = hasher_for(&campaigns, count);
    SCOPED_HASHER clicker_keys = hasher_new(&clickers);
    clicks.advertisers = advertiser_keys, clicks.campaigns = campaign_keys, clicks.clickers = clicker_keys;
    for (size_t start = 0; start < count; start += BLOCK)
        if (!cap_block(self, &clicks, start, Py_MIN(start + BLOCK, count))) return NULL;
    Py_RETURN_NONE;
}

static PyObject *ranks_forget(Ranks *self, PyObject *args) {
    long long until;
    if (!PyArg_ParseTuple(args, "L", &until)) return NULL;
    litter_free_all(&self->litter);
    FOR_MINUTES(index, &self->minutes, 0, until) map_discard(minutes_at(&self->minutes, index).state, &self->litter);
    minutes_forget(&self->minutes, until, NULL);
    Py_RETURN_NONE;
}

static PyObject *ranks_memory_bytes(Ranks *self, PyObject *unused) {
    size_t bytes = self->minutes.items.capacity + litter_bytes(self->litter);
    FOR_ALL_MINUTES(index, &self->minutes) bytes += sizeof(Map) + map_bytes(minutes_at(&self->minutes, index).state);
    return PyLong_FromSize_t(bytes);
}

static void ranks_dealloc(Ranks *self) {
    minutes_forget(&self->minutes, END_OF_TIME, clear_minute);
    litter_free_all(&self->litter);
    Py_TYPE(self)->tp_free(self);
}

DEFINE_TYPE(Ranks, PyType_GenericNew, ranks_dealloc, METHOD("cap", ranks_cap, METH_VARARGS),
            METHOD("forget", ranks_forget, METH_VARARGS), METHOD("memory_bytes", ranks_memory_bytes, METH_NOARGS));
