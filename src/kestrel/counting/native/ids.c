/* Remembers ids. Expired entries are ignored at once, and dropped when their shard is next rebuilt. */
#include "minutes.h"
#include "module.h"
#include "shard.h"
#include "views.h"

/* As in definition.py. */
enum { DUPLICATE = 1, ECHOES_LATE = 4 };

#define BLOCK 32
/* Past this many bytes for each live id, shards are rebuilt before they are full, this many bytes in each call. */
#define SWEEP_ABOVE 27
#define SWEEP_BYTES (1 << 20)

typedef struct {
    PyObject_HEAD
    int32_t window, floor;
    /* How many entries each minute has, and their sum. */
    Minutes minutes;
    size_t live, bytes, next_swept;
    /* Another thread is marking, without the interpreter lock. */
    bool busy;
    Shard shards[SHARDS];
} IdSet;

static bool rebuild(IdSet *self, size_t number) {
    Shard *shard = &self->shards[number];
    size_t before = shard_bytes(shard);
    if (!shard_rebuild(shard, self->floor, number)) return false;
    self->bytes += shard_bytes(shard) - before;
    return true;
}

static void sweep(IdSet *self) {
    for (size_t tried = 0, swept = 0; tried < SHARDS && swept < SWEEP_BYTES; tried++) {
        if (self->bytes <= self->live * SWEEP_ABOVE) return;
        size_t number = self->next_swept++ % SHARDS;
        if (!self->shards[number].used || self->shards[number].oldest >= self->floor) continue;
        swept += shard_bytes(&self->shards[number]);
        rebuild(self, number); /* Without memory to spare, the shard stays as it is. */
    }
}

/* New entries, whose tags are in place. Each store misses the TLB, and only in a tight loop do the misses overlap. */
typedef struct {
    size_t count;
    Entry *places[BLOCK], entries[BLOCK];
} Pending;

static inline void store(Pending *pending) {
    for (size_t i = 0; i < pending->count; i++) __builtin_prefetch(pending->places[i], 1);
    for (size_t i = 0; i < pending->count; i++) *pending->places[i] = pending->entries[i];
    pending->count = 0;
}

/* Gives the record's flags, and remembers it unless it has expired. The shard must have a free slot. */
static inline uint8_t probe(IdSet *self, Pending *pending, Key key, int32_t minute, bool late, bool *added) {
    int64_t from = Py_MAX((int64_t)minute - self->window, self->floor), to = (int64_t)minute + self->window;
    Shard *shard = &self->shards[shard_number(key)];
    uint8_t tag = shard_tag(key), flags = 0;
    bool known = minute < self->floor;
    for (size_t group = shard_home(shard, shard_hash(key));; group = shard_next(shard, group)) {
        uint64_t tags = load_word(shard->tags + group), vacant = bytes_equal(tags, 0);
        for (uint64_t alike = bytes_equal(tags, tag); alike; alike &= alike - 1) {
            size_t slot = group + first_byte(alike);
            Entry *entry = &shard->entries[slot];
            for (size_t i = 0; i < pending->count; i++)
                if (pending->places[i] == entry) entry = &pending->entries[i];
            int64_t seen = entry->stamp / 2;
            if (shard->tags[slot] != tag || entry->low != key.low || entry->high != shard_hash(key)) continue;
            if (seen < from || seen > to) continue;
            flags |= entry->stamp % 2 ? DUPLICATE | ECHOES_LATE : DUPLICATE;
            if (seen == minute) entry->stamp |= late, known = true;
        }
        if (!vacant) continue;
        if ((*added = !known)) {
            size_t slot = group + first_byte(vacant);
            shard->tags[slot] = tag;
            pending->places[pending->count] = &shard->entries[slot];
            pending->entries[pending->count++] = (Entry){key.low, shard_hash(key), (uint32_t)minute * 2 + late};
            shard->used++;
            shard->oldest = Py_MIN(shard->oldest, minute);
            shard->newest = Py_MAX(shard->newest, minute);
        }
        return flags;
    }
}

static ALWAYS_INLINE void prefetch(const IdSet *self, Key key) {
    const Shard *shard = &self->shards[shard_number(key)];
    size_t home = shard_home(shard, shard_hash(key));
    if (!shard->groups) return;
    __builtin_prefetch(shard->tags + home, 1);
    __builtin_prefetch(shard->tags + home + 4 * GROUP, 1);
}

static PyObject *ids_mark(IdSet *self, PyObject *args) {
    enum { ADDED = 0x80 };
    PyObject *key_array, *minute_array, *late_mask, *output;
    if (!PyArg_ParseTuple(args, "OOOO", &key_array, &minute_array, &late_mask, &output) || !check_idle(self->busy))
        return NULL;
    SCOPED_VIEWS(views);
    Slice key_bytes = view_bytes(&views, key_array);
    size_t records = key_bytes.size / sizeof(Key), done = 0;
    const Key *keys = (const void *)key_bytes.at;
    const int64_t *minute = view_array(&views, minute_array, records * sizeof(int64_t));
    const uint8_t *late = late_mask == Py_None ? NULL : view_array(&views, late_mask, records);
    uint8_t *flags = view_output(&views, output, records);
    if (views.failed) return NULL;
    for (size_t i = 0; i < records; i++)
        if (minute[i] < 0 || minute[i] >= END_OF_TIME)
            return PyErr_Format(PyExc_ValueError, "a minute is out of range");

    self->busy = true;
    PyThreadState *thread = unlock_if_long(records);
    Pending pending = {0};
    for (size_t ahead = 0; done < records; done++) {
        if (done % BLOCK == 0) {
            store(&pending);
            while (ahead < Py_MIN(done + 2 * BLOCK, records)) prefetch(self, keys[ahead++]);
        }
        size_t number = shard_number(keys[done]);
        if (self->shards[number].used >= self->shards[number].limit) {
            store(&pending);
            if (!rebuild(self, number)) break;
        }
        bool added;
        flags[done] = probe(self, &pending, keys[done], (int32_t)minute[done], late && late[done], &added);
        flags[done] |= added ? ADDED : 0;
    }
    store(&pending);
    relock(thread);
    self->busy = false;
    if (done < records) return PyErr_NoMemory();

    for (size_t i = 0; i < records; i++) {
        if (!(flags[i] & ADDED)) continue;
        size_t *entries = minutes_state(&self->minutes, minute[i], sizeof *entries);
        if (!entries) return NULL;
        ++*entries;
        self->live++;
        flags[i] ^= ADDED;
    }
    sweep(self);
    Py_RETURN_NONE;
}

static PyObject *ids_forget(IdSet *self, PyObject *args) {
    long long until;
    if (!PyArg_ParseTuple(args, "L", &until) || !check_idle(self->busy)) return NULL;
    self->floor = (int32_t)Py_MAX(self->floor, Py_MIN(until, END_OF_TIME));
    FOR_MINUTES(index, &self->minutes, 0, self->floor) self->live -= *(size_t *)minutes_at(&self->minutes, index).state;
    minutes_forget(&self->minutes, self->floor, NULL);
    for (Shard *shard = self->shards; shard < self->shards + SHARDS; shard++) {
        if (shard->newest >= self->floor) continue;
        self->bytes -= shard_bytes(shard);
        shard_free(shard);
    }
    sweep(self);
    Py_RETURN_NONE;
}

static PyObject *ids_remembered(IdSet *self, PyObject *unused) { return PyLong_FromSize_t(self->live); }

static PyObject *ids_memory_bytes(IdSet *self, PyObject *unused) {
    return PyLong_FromSize_t(sizeof *self + self->bytes);
}

static PyObject *ids_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    int window;
    if (!PyArg_ParseTuple(args, "i", &window)) return NULL;
    if (window < 0) return PyErr_Format(PyExc_ValueError, "the dedup window is negative");
    IdSet *self = (IdSet *)type->tp_alloc(type, 0);
    if (self) self->window = window;
    return (PyObject *)self;
}

static void ids_dealloc(IdSet *self) {
    minutes_forget(&self->minutes, END_OF_TIME, NULL);
    for (size_t number = 0; number < SHARDS; number++) shard_free(&self->shards[number]);
    Py_TYPE(self)->tp_free(self);
}

DEFINE_TYPE(IdSet, ids_new, ids_dealloc, METHOD("mark", ids_mark, METH_VARARGS),
            METHOD("forget", ids_forget, METH_VARARGS), METHOD("remembered", ids_remembered, METH_NOARGS),
            METHOD("memory_bytes", ids_memory_bytes, METH_NOARGS));
