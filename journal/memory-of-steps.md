# Memory of ten nodes
