/* Numbers the occurrences of each key within a minute, for the click cap. */
#include "map.h"
#include "minutes.h"
#include "module.h"
#include "views.h"

typedef struct {
    Key key;
    uint32_t seen;
} Occurrences;

typedef struct {
    PyObject_HEAD
    /* A Map of Occurrences for each minute. */
    Minutes minutes;
} Ranks;

static void clear_minute(void *map) { map_free(map); }

static PyObject *ranks_add(Ranks *self, PyObject *args) {
    PyObject *key_array, *minute_array, *mask, *output;
    if (!PyArg_ParseTuple(args, "OOOO", &key_array, &minute_array, &mask, &output)) return NULL;
    SCOPED_VIEWS(views);
    Slice where = view_bytes(&views, mask);
    const Key *keys = view_array(&views, key_array, where.size * sizeof(Key));
    const int64_t *minute = view_array(&views, minute_array, where.size * sizeof(int64_t));
    uint32_t *rank = view_output(&views, output, where.size * sizeof(uint32_t));
    if (views.failed) return NULL;
    for (size_t i = 0; i < where.size; i++) {
        rank[i] = 0;
        if (!where.at[i]) continue;
        Map *map = minutes_state(&self->minutes, minute[i], sizeof(Map));
        if (!map) return NULL;
        Occurrences *entry = map_find(map, keys[i], sizeof *entry);
        if (!entry && !(entry = map_add(map, keys[i], sizeof *entry))) return NULL;
        rank[i] = entry->seen += entry->seen < UINT32_MAX;
    }
    Py_RETURN_NONE;
}

static PyObject *ranks_forget(Ranks *self, PyObject *args) {
    long long until;
    if (!PyArg_ParseTuple(args, "L", &until)) return NULL;
    minutes_forget(&self->minutes, until, clear_minute);
    Py_RETURN_NONE;
}

static PyObject *ranks_memory_bytes(Ranks *self, PyObject *unused) {
    size_t bytes = self->minutes.items.capacity;
    FOR_ALL_MINUTES(index, &self->minutes) bytes += sizeof(Map) + map_bytes(minutes_at(&self->minutes, index).state);
    return PyLong_FromSize_t(bytes);
}

static void ranks_dealloc(Ranks *self) {
    minutes_forget(&self->minutes, END_OF_TIME, clear_minute);
    Py_TYPE(self)->tp_free(self);
}

DEFINE_TYPE(Ranks, PyType_GenericNew, ranks_dealloc, METHOD("add", ranks_add, METH_VARARGS),
            METHOD("forget", ranks_forget, METH_VARARGS), METHOD("memory_bytes", ranks_memory_bytes, METH_NOARGS));
