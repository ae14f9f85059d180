"""What each control record does to the timeline, with one file for each subject.

An effect takes the timeline and the record, and returns whether the record took effect. `timeline.py` lists them.
"""
