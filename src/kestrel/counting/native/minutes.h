/* State that is kept for each minute, so that it expires a whole minute at a time. */
#pragma once

#include "base.h"

typedef struct {
    int64_t minute;
    void *state;
} Minute;

/* In ascending order. All zeros is empty. */
typedef struct {
    Buffer items;
    Minute recent[16];
} Minutes;

static inline size_t minutes_count(const Minutes *minutes) { return minutes->items.size / sizeof(Minute); }

static inline Minute minutes_at(const Minutes *minutes, size_t index) { return ((Minute *)minutes->items.at)[index]; }

/* The index of the first item at or after `minute`. */
size_t minutes_search(const Minutes *minutes, int64_t minute);

void *minutes_find_or_add(Minutes *minutes, int64_t minute, size_t state_size);

/* The minute's state, zeroed if it is new. NULL with an exception set on failure. */
static inline void *minutes_state(Minutes *minutes, int64_t minute, size_t state_size) {
    Minute *recent = &minutes->recent[(uint64_t)minute % Py_ARRAY_LENGTH(minutes->recent)];
    if (recent->minute != minute || !recent->state)
        *recent = (Minute){minute, minutes_find_or_add(minutes, minute, state_size)};
    return recent->state;
}

/* Drops the minutes before `until`. `clear`, unless it is NULL, frees what a state points to. */
void minutes_forget(Minutes *minutes, int64_t until, void (*clear)(void *state));

#define FOR_MINUTES(index, minutes, start, end)                                                           \
    for (size_t index = minutes_search(minutes, start), index##_end = minutes_search(minutes, end); \
         index < index##_end; index++)

#define FOR_ALL_MINUTES(index, minutes) for (size_t index = 0; index < minutes_count(minutes); index++)
