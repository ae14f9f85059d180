"""What a log prefix means: which windows are exact, under which epoch, from which files."""
