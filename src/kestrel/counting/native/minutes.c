#include "minutes.h"

size_t minutes_search(const Minutes *minutes, int64_t minute) {
    size_t low = 0, high = minutes_count(minutes);
    /* A replay's minutes mostly have no gaps. */
    size_t guess = high ? (size_t)minute - (size_t)minutes_at(minutes, 0).minute : 0;
    if (guess < high && minutes_at(minutes, guess).minute == minute) return guess;
    while (low < high) {
        size_t middle = (low + high) / 2;
        if (minutes_at(minutes, middle).minute < minute) low = middle + 1;
        else high = middle;
    }
    return low;
}

void *minutes_find_or_add(Minutes *minutes, int64_t minute, size_t state_size) {
    if (minute < 0 || minute >= END_OF_TIME)
        return PyErr_Format(PyExc_ValueError, "minute %lld is out of range", (long long)minute);
    size_t index = minutes_search(minutes, minute), count = minutes_count(minutes);
    if (index < count && minutes_at(minutes, index).minute == minute) return minutes_at(minutes, index).state;
    void *state = buffer_reserve(&minutes->items, sizeof(Minute)) ? calloc(1, state_size) : NULL;
    if (!state) return PyErr_NoMemory();
    Minute *item = (Minute *)minutes->items.at + index;
    memmove(item + 1, item, (count - index) * sizeof(Minute));
    *item = (Minute){minute, state};
    minutes->items.size += sizeof(Minute);
    return state;
}

void minutes_forget(Minutes *minutes, int64_t until, void (*clear)(void *state)) {
    size_t gone = minutes_search(minutes, until);
    for (size_t index = 0; index < gone; index++) {
        if (clear) clear(minutes_at(minutes, index).state);
        free(minutes_at(minutes, index).state);
    }
    memset(minutes->recent, 0, sizeof minutes->recent);
    minutes->items.size -= gone * sizeof(Minute);
    if (minutes->items.size) memmove(minutes->items.at, (Minute *)minutes->items.at + gone, minutes->items.size);
    else buffer_free(&minutes->items);
}
