#pragma once

#include "base.h"

/* The usual form of a time, quickly: exactly 13 digits, which can only be milliseconds unless they start with 0. */
static inline bool parse_usual_time(Slice text, int64_t *time) {
    if (text.size != 13 || text.at[0] == '0') return false;
    int64_t halves[2] = {0, 0};
    bool digits = true;
    for (size_t i = 0; i < 13; i++) {
        digits &= is_digit(text.at[i]);
        halves[i >= 7] = halves[i >= 7] * 10 + (text.at[i] - '0');
    }
    *time = halves[0] * 1000000 + halves[1];
    return digits;
}

/* Reads epoch milliseconds or RFC 3339 from NUL-terminated text. Returns NULL, or what is wrong and how to fix it. */
const char *parse_time(Slice text, int64_t *time);
