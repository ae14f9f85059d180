#include "tally.h"

#include "module.h"
#include "views.h"

#define BLOCK 256
#define TOO_MANY_EVENTS "a campaign has 2**32 events in one minute"

static void clear_sheet(void *state) {
    Sheet *sheet = state;
    map_free(&sheet->cells);
    map_free(&sheet->windows);
    map_free(&sheet->carries);
    buffer_free(&sheet->overflowed);
    buffer_free(&sheet->names);
    buffer_free(&sheet->lists);
    buffer_free(&sheet->stamps);
}

static bool keep_name(Sheet *sheet, Slice text, Name *name) {
    if (sheet->names.size + text.size > UINT32_MAX) return PyErr_NoMemory();
    *name = (Name){(uint32_t)sheet->names.size, (uint32_t)text.size};
    return buffer_append(&sheet->names, text.at, text.size);
}

static Window *add_window(Sheet *sheet, Key key, Slice advertiser) {
    Name name;
    if (!keep_name(sheet, advertiser, &name) || !buffer_reserve(&sheet->stamps, sizeof(uint64_t))) return NULL;
    Window *window = map_add(&sheet->windows, key, sizeof *window);
    if (!window) return NULL;
    window->advertiser = name;
    sheet->stamps.size += sizeof(uint64_t);
    return window;
}

/* A full list moves to the end, with twice the room. Unlike links, a list lets a reader fetch all its cells at once. */
static bool make_room_in_list(Sheet *sheet, Window *window) {
    if (window->cells & (window->cells - 1)) return true;
    size_t bytes = window->cells * sizeof(uint32_t), room = Py_MAX(2 * bytes, sizeof(uint32_t));
    if (sheet->lists.size + room > UINT32_MAX) return PyErr_NoMemory();
    uint8_t *list = buffer_reserve(&sheet->lists, room);
    if (!list) return false;
    memcpy(list, sheet_list(sheet, window), bytes);
    window->list = (uint32_t)(sheet->lists.size / sizeof(uint32_t));
    sheet->lists.size += room;
    return true;
}

static Cell *new_cell(Sheet *sheet, Window *window, Key key, Slice campaign) {
    Name name;
    if (!make_room_in_list(sheet, window) || !keep_name(sheet, campaign, &name)) return NULL;
    Cell *cell = map_add(&sheet->cells, key, cell_bytes(sheet));
    if (!cell) return NULL;
    cell->campaign = name;
    cell->window = (uint32_t)(window - sheet_window(sheet, 1)) + 1;
    sheet_list(sheet, window)[window->cells++] = sheet->cells.count;
    return cell;
}

/* The nameless cell, if the window has no other. */
static Cell *overflow_cell(const Sheet *sheet, const Window *window) {
    Cell *cell = window->cells == 1 ? sheet_cell(sheet, *sheet_list(sheet, window)) : NULL;
    return cell && !cell->campaign.size ? cell : NULL;
}

static Key nameless_key(const Window *window) { return key_join(window->key, key_of(SLICE(""))); }

/* The cell for a name that has none of its own yet. */
static Cell *add_cell(const Tally *self, Sheet *sheet, Key advertiser_key, Key key, Slice advertiser, Slice campaign) {
    Window *window = map_find(&sheet->windows, advertiser_key, sizeof *window);
    if (!window && !(window = add_window(sheet, advertiser_key, advertiser))) return NULL;
    if ((self->most_cells || self->wide) && overflow_cell(sheet, window)) return overflow_cell(sheet, window);
    bool overflows = self->most_cells && (window->cells == self->most_cells || !campaign.size);
    if (overflows && !buffer_append(&sheet->overflowed, &window->key, sizeof(Key))) return NULL;
    return new_cell(sheet, window, key, campaign);
}

static bool add_counts(const Tally *self, Sheet *sheet, Cell *cell, const uint64_t *amounts) {
    for (size_t kind = 0; kind < COUNTS; kind++) {
        uint64_t sum = cell->counts[kind] + amounts[kind];
        cell->counts[kind] = (uint32_t)sum;
        if (!(sum >> 32)) continue;
        if (!self->wide) return PyErr_Format(PyExc_OverflowError, TOO_MANY_EVENTS);
        Carry *carry = map_find(&sheet->carries, cell->key, sizeof *carry);
        if (!carry && !(carry = map_add(&sheet->carries, cell->key, sizeof *carry))) return false;
        carry->high[kind] += (uint32_t)(sum >> 32);
    }
    return true;
}

/* Gives every cell a second row. Usually there is no cell yet. */
static bool lengthen_cells(Sheet *sheet) {
    Map longer = {0};
    for (uint32_t number = 1; number <= sheet->cells.count; number++) {
        Cell *cell = map_add(&longer, sheet_cell(sheet, number)->key, sizeof(LongCell));
        if (!cell) return map_free(&longer), false;
        *cell = *sheet_cell(sheet, number);
    }
    map_free(&sheet->cells);
    sheet->cells = longer;
    return sheet->has_seconds = true;
}

static inline bool add_second(Cell *cell, const uint64_t *amounts) {
    LongCell *own = (LongCell *)cell;
    uint64_t valid = own->valid + amounts[0], invalid = own->invalid + amounts[1];
    uint64_t low = (uint64_t)own->low + amounts[2], middle = (uint64_t)own->middle + amounts[3];
    own->valid = (uint32_t)valid, own->invalid = (uint32_t)invalid, own->low = low, own->middle = middle;
    return !((valid | invalid) >> 32 | (low | middle) >> 48) || PyErr_Format(PyExc_OverflowError, TOO_MANY_EVENTS);
}

/* Moves all of a window's counts to its nameless cell. */
static bool collapse(const Tally *self, Sheet *sheet, Window *window) {
    Cell *rest = sheet_find(sheet, nameless_key(window));
    if (!rest && !(rest = new_cell(sheet, window, nameless_key(window), SLICE("")))) return false;
    uint32_t *list = sheet_list(sheet, window);
    for (uint32_t i = 0; i < window->cells; i++) {
        Cell *cell = sheet_cell(sheet, list[i]);
        if (cell == rest) continue;
        uint64_t counts[COUNTS];
        for (size_t kind = 0; kind < COUNTS; kind++) counts[kind] = sheet_count(sheet, cell, kind);
        if (!add_counts(self, sheet, rest, counts)) return false;
        if (sheet_second(sheet, cell, counts) && !add_second(rest, counts)) return false;
        cell->window = 0, sheet->dropped++;
    }
    list[0] = cell_number(sheet, rest), window->cells = 1;
    return true;
}

typedef struct {
    Text advertisers, campaigns;
    Hasher advertiser_keys, campaign_keys;
    const int64_t *minute;
    const uint8_t *kinds, *where;
    /* What each record adds, if not 1. Without `kinds`, it has an amount for each of the counts. */
    const int64_t *amounts;
    /* What each record adds to its cell's second row, if anything. */
    const uint64_t *seconds;
} Batch;

/* A record on its way to its cell. */
typedef struct {
    size_t record;
    Sheet *sheet;
    Key window, key;
    /* What to fetch next: its slot, and then its cell. */
    const void *wanted;
    uint32_t number;
} Item;

/* The first entry whose slot has the key's hash, or 0. It reads no entry. */
static inline uint32_t likely_number(const Map *map, Key key) {
    if (!map->count) return 0;
    MapIndex index = map_index(map, key);
    uint32_t at = map_home(index, map_hash(key));
    while (index.slots[at].number && index.slots[at].hash != map_hash(key)) at = map_next(index, at);
    return index.slots[at].number;
}

/* A prefetch waits for its page walk, and only in a tight loop do the walks overlap. */
static void prefetch_cells(Item *items, Item *end) {
    for (Item *item = items; item < end; item++)
        item->wanted = item->sheet->cells.count ? map_first_slot(&item->sheet->cells, item->key) : NULL;
    for (Item *item = items; item < end; item++) __builtin_prefetch(item->wanted);
    for (Item *item = items; item < end; item++) {
        item->number = likely_number(&item->sheet->cells, item->key);
        item->wanted = item->number ? sheet_cell(item->sheet, item->number) : NULL;
    }
    for (Item *item = items; item < end; item++) prefetch_at(item->wanted, 0), prefetch_at(item->wanted, sizeof(Cell) - 1);
}

/* In a view many records make a new cell, which needs its window. GCC drops a call that only prefetches. */
static ALWAYS_INLINE void prefetch_windows(const Item *items, const Item *end) {
    const Item *fresh[BLOCK], **last = fresh;
    for (const Item *item = items; item < end; item++) *last = item, last += !item->number;
    for (const Item **each = fresh; each < last; each++) map_prefetch_slot(&(*each)->sheet->windows, (*each)->window);
    for (const Item **each = fresh; each < last; each++) map_prefetch_entry(&(*each)->sheet->windows, (*each)->window, sizeof(Window));
}

/* Counts the records from `start` to `end`, at most BLOCK of them. */
static bool count_block(Tally *self, const Batch *batch, size_t start, size_t end) {
    Item items[BLOCK], *last = items;
    for (size_t i = start; i < end; i++) {
        last->record = i;
        last += batch->where[i] != 0;
    }
    for (Item *item = items; item < last; item++) item->window = hasher_key(&batch->advertiser_keys, item->record);
    for (Item *item = items; item < last; item++) {
        item->key = key_join(item->window, hasher_key(&batch->campaign_keys, item->record));
        if (!(item->sheet = minutes_state(&self->minutes, batch->minute[item->record], sizeof(Sheet)))) return false;
        if (batch->seconds && !item->sheet->has_seconds && !lengthen_cells(item->sheet)) return false;
    }
    prefetch_cells(items, last);
    if (self->most_cells) prefetch_windows(items, last);
    for (Item *item = items; item < last; item++) {
        size_t i = item->record;
        Cell *cell = item->number ? sheet_cell(item->sheet, item->number) : NULL;
        if (!cell || !keys_equal(cell->key, item->key)) cell = sheet_find(item->sheet, item->key);
        if (!cell || !cell->window)
            cell = add_cell(self, item->sheet, item->window, item->key, text_at(&batch->advertisers, i), text_at(&batch->campaigns, i));
        if (!cell || (batch->seconds && !add_second(cell, batch->seconds + i * COUNTS))) return false;
        uint64_t *totals = item->sheet->totals;
        for (size_t kind = 0; batch->seconds && kind < COUNTS; kind++) totals[COUNTS + kind] += batch->seconds[i * COUNTS + kind];
        if (batch->kinds) {
            size_t kind = batch->kinds[i] % COUNTS;
            int64_t amount = batch->amounts ? batch->amounts[i] : 1;
            if (__builtin_add_overflow(cell->counts[kind], amount, &cell->counts[kind]))
                return PyErr_Format(PyExc_OverflowError, TOO_MANY_EVENTS);
            totals[kind] += (uint64_t)amount;
        } else {
            const uint64_t *amounts = (const uint64_t *)batch->amounts + i * COUNTS;
            if (!add_counts(self, item->sheet, cell, amounts)) return false;
            for (size_t kind = 0; kind < COUNTS; kind++) totals[kind] += amounts[kind];
        }
        ((uint64_t *)item->sheet->stamps.at)[cell->window - 1] = item->sheet->stamp = self->stamp;
    }
    return true;
}

static PyObject *tally_add(Tally *self, PyObject *args) {
    PyObject *advertisers, *campaigns, *minute, *kinds, *where, *amounts = Py_None, *seconds = Py_None;
    if (!PyArg_ParseTuple(args, "OOOOO|OO", &advertisers, &campaigns, &minute, &kinds, &where, &amounts, &seconds))
        return NULL;
    SCOPED_VIEWS(views);
    Batch batch = {.advertisers = view_text(&views, advertisers), .campaigns = view_text(&views, campaigns)};
    size_t records = batch.advertisers.records;
    batch.minute = view_array(&views, minute, records * sizeof(int64_t));
    batch.kinds = amounts != Py_None && kinds == Py_None ? NULL : view_array(&views, kinds, records);
    batch.where = view_array(&views, where, records);
    if (amounts != Py_None) batch.amounts = view_array(&views, amounts, records * (batch.kinds ? 1 : COUNTS) * sizeof(int64_t));
    batch.seconds = seconds == Py_None ? NULL : view_array(&views, seconds, records * sizeof(uint64_t[COUNTS]));
    if (views.failed) return NULL;
    if (batch.campaigns.records != records) return PyErr_Format(PyExc_TypeError, "the columns differ in length");

    litter_free_some(&self->litter);
    size_t uses = 0;
    for (size_t i = 0; i < records; i++) uses += batch.where[i] != 0;
    if (!uses) Py_RETURN_NONE;
    SCOPED_HASHER advertiser_keys = hasher_for(&batch.advertisers, uses), campaign_keys = hasher_for(&batch.campaigns, uses);
    batch.advertiser_keys = advertiser_keys;
    batch.campaign_keys = campaign_keys;
    for (size_t start = 0; start < records; start += BLOCK)
        if (!count_block(self, &batch, start, Py_MIN(start + BLOCK, records))) return NULL;
    Py_RETURN_NONE;
}

static PyObject *tally_collapse(Tally *self, PyObject *args) {
    Tally *judge;
    long long start, end;
    if (!PyArg_ParseTuple(args, "O!LL", &TallyType, &judge, &start, &end)) return NULL;
    FOR_MINUTES(index, &judge->minutes, start, end) {
        Minute item = minutes_at(&judge->minutes, index);
        const Buffer *keys = &((Sheet *)item.state)->overflowed;
        for (size_t at = 0; at < keys->size; at += sizeof(Key)) {
            Sheet *sheet = minutes_state(&self->minutes, item.minute, sizeof(Sheet));
            if (!sheet) return NULL;
            Window *window = map_find(&sheet->windows, *(Key *)(keys->at + at), sizeof *window);
            if (window && !overflow_cell(sheet, window) && !collapse(self, sheet, window)) return NULL;
        }
    }
    Py_RETURN_NONE;
}

static PyObject *tally_swap(Tally *self, PyObject *args) {
    Tally *other;
    long long until;
    if (!PyArg_ParseTuple(args, "O!L", &TallyType, &other, &until)) return NULL;
    FOR_MINUTES(index, &other->minutes, 0, until) {
        Minute item = minutes_at(&other->minutes, index);
        Sheet *own = minutes_state(&self->minutes, item.minute, sizeof(Sheet)), taken = *(Sheet *)item.state;
        if (!own) return NULL;
        *(Sheet *)item.state = *own, *own = taken;
    }
    Py_RETURN_NONE;
}

static PyObject *tally_forget(Tally *self, PyObject *args) {
    long long until;
    if (!PyArg_ParseTuple(args, "L", &until)) return NULL;
    litter_free_all(&self->litter);
    FOR_MINUTES(index, &self->minutes, 0, until) {
        Sheet *sheet = minutes_at(&self->minutes, index).state;
        map_discard(&sheet->cells, &self->litter);
        map_discard(&sheet->windows, &self->litter);
    }
    minutes_forget(&self->minutes, until, clear_sheet);
    Py_RETURN_NONE;
}

static PyObject *tally_memory_bytes(Tally *self, PyObject *unused) {
    size_t bytes = self->minutes.items.capacity + litter_bytes(self->litter);
    FOR_ALL_MINUTES(index, &self->minutes) {
        const Sheet *sheet = minutes_at(&self->minutes, index).state;
        bytes += sizeof *sheet + map_bytes(&sheet->cells) + map_bytes(&sheet->windows) + map_bytes(&sheet->carries);
        bytes += sheet->names.capacity + sheet->lists.capacity + sheet->stamps.capacity;
    }
    return PyLong_FromSize_t(bytes);
}

static PyObject *tally_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    Tally *self = (Tally *)type->tp_alloc(type, 0);
    if (self && !PyArg_ParseTuple(args, "|Ip", &self->most_cells, &self->wide)) Py_CLEAR(self);
    return (PyObject *)self;
}

static void tally_dealloc(Tally *self) {
    minutes_forget(&self->minutes, END_OF_TIME, clear_sheet);
    litter_free_all(&self->litter);
    Py_TYPE(self)->tp_free(self);
}

DEFINE_TYPE(Tally, tally_new, tally_dealloc, METHOD("add", tally_add, METH_VARARGS),
            METHOD("collapse", tally_collapse, METH_VARARGS), METHOD("swap", tally_swap, METH_VARARGS),
            METHOD("size", tally_size, METH_VARARGS), METHOD("cells", tally_cells, METH_VARARGS),
            METHOD("render", tally_render, METH_VARARGS), METHOD("totals", tally_totals, METH_VARARGS),
            METHOD("changed", tally_changed, METH_VARARGS), METHOD("export", tally_export, METH_VARARGS),
            METHOD("digest", tally_digest, METH_VARARGS), METHOD("forget", tally_forget, METH_VARARGS),
            METHOD("memory_bytes", tally_memory_bytes, METH_NOARGS));
