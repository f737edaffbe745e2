package btree

const rootPageColumn = 3

// ListChildren returns the children of an interior page in key order, and nil for any other page.
// They are hints for prefetching, and may not exist.
func ListChildren(pageNumber uint32, data []byte) (children []uint32) {
	page, err := ParsePage(pageNumber, data)
	if err != nil || page.IsLeaf() {
		return nil
	}
	for index := range page.CountCells() + 1 {
		children = append(children, page.GetChild(index))
	}
	return children
}

// ListRoots returns the root pages in the rows of a leaf page of sqlite_schema. They are hints too.
func ListRoots(pageNumber uint32, data []byte) (roots []uint32) {
	page, err := ParsePage(pageNumber, data)
	if err != nil || page.header[0] != leafTableType {
		return nil
	}
	for index := range page.CountCells() {
		// GetCell would need the number of reserved bytes.
		_, cell := cutVarint(page.getCellBytes(index)) // payload size
		_, record := cutVarint(cell)                   // rowid
		values, neededSize, _ := DecodeRecord(nil, record, rootPageColumn+1)
		if neededSize <= len(record) && len(values) > rootPageColumn && uint32(values[rootPageColumn].Number) != 0 {
			roots = append(roots, uint32(values[rootPageColumn].Number))
		}
	}
	return roots
}
