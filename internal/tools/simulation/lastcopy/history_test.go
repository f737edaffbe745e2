package lastcopy_test

import (
	"bytes"
	"context"
	"encoding/binary"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/patch"
)

const (
	pageSize  = 512
	pageCount = 2
)

// state is the test database after a txid. Unlike those of package historytest, it has
// the header that pagestore.Install needs. It implements chain.PageSource.
type state chain.Txid

func (s state) encodeFile() []byte {
	file := bytes.Repeat([]byte{byte(s)}, pageCount*pageSize)
	binary.BigEndian.PutUint16(file[copy(file, chain.SQLiteMagic):], pageSize)
	return file
}

func (s state) Position() chain.Position {
	checksum := chain.SumPages(1, s.encodeFile(), pageSize)
	return chain.Position{Txid: chain.Txid(s), Time: chain.Time(s + 1), PageCount: pageCount, Checksum: checksum}
}

func (state) PageSize() int { return pageSize }

func (s state) ReadPages(_ context.Context, firstPage uint32, buffer []byte) error {
	copy(buffer, s.encodeFile()[(firstPage-1)*pageSize:])
	return nil
}

// listRecords returns the transactions above after and up to through. Each has one part for each page.
func listRecords(after, through chain.Txid) (records []chain.Record) {
	var encoder patch.Encoder
	for txid := after + 1; txid <= through; txid++ {
		for part := range uint32(pageCount) {
			data := encoder.Encode(nil, nil, state(txid).encodeFile()[part*pageSize:][:pageSize])
			record := chain.Record{Position: chain.Position{Txid: txid, PageCount: pageCount}, Part: part}
			record.Patches = []chain.PagePatch{{Page: part + 1, Data: data}}
			if part == pageCount-1 {
				record.Position, record.Final = state(txid).Position(), true
			}
			records = append(records, record)
		}
	}
	return records
}

func readRecords(after, through chain.Txid) chain.Records {
	return parallel.FromSlice(listRecords(after, through))
}
