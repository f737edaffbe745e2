package layer

import (
	"iter"
	"math"
	"slices"
)

// cursor is the unread runs of one input of MergeRuns.
type cursor struct {
	// runs is the rest of the current block. It is empty only at the end of the input.
	runs      []Run
	readBlock func() ([]Run, error, bool)
}

func (c *cursor) skipRuns(count int) (err error) {
	if c.runs = c.runs[count:]; len(c.runs) == 0 {
		c.runs, err, _ = c.readBlock()
	}
	return err
}

// MergeRuns yields the runs of the layer that replaces consecutive layers. Each of inputs, oldest
// first, yields the blocks of one. It holds one block of each.
func MergeRuns(inputs []iter.Seq2[[]Run, error]) iter.Seq2[Run, error] {
	return joinRuns(func(yield func(Run, error) bool) {
		if err := interleaveRuns(inputs, func(run Run) bool { return yield(run, nil) }); err != nil {
			yield(Run{}, err)
		}
	})
}

func interleaveRuns(inputs []iter.Seq2[[]Run, error], visit func(Run) bool) error {
	cursors := make([]cursor, len(inputs))
	for index, input := range inputs {
		readBlock, stop := iter.Pull2(input)
		defer stop()
		cursors[index].readBlock = readBlock
		if err := cursors[index].skipRuns(0); err != nil {
			return err
		}
	}
	for page := uint64(0); page <= math.MaxUint32; {
		nextPage := uint64(math.MaxUint64)
		for index := range cursors {
			current := &cursors[index]
			for len(current.runs) > 0 && uint64(current.runs[0].Page) == page {
				if !visit(current.runs[0]) {
					return nil
				}
				if err := current.skipRuns(1); err != nil {
					return err
				}
			}
			if len(current.runs) > 0 {
				nextPage = min(nextPage, uint64(current.runs[0].Page))
			}
		}
		page = nextPage
	}
	return nil
}

// joinRuns saves the tags of short runs: the tag of two consecutive runs is the sum of theirs.
func joinRuns(runs iter.Seq2[Run, error]) iter.Seq2[Run, error] {
	return func(yield func(Run, error) bool) {
		var joined Run
		joinedSize := 0
		for run, err := range runs {
			if err != nil {
				yield(Run{}, err)
				return
			}
			size := run.estimateSize()
			if run.Page == joined.Page && !run.startsWithImage() && joinedSize+size <= maxRunSize {
				joined.Patches = append(joined.Patches, run.Patches...)
				joined.Tag, joinedSize = joined.Tag+run.Tag, joinedSize+size
				continue
			}
			if joined.Page != 0 && !yield(joined, nil) {
				return
			}
			joined, joinedSize = run, size
			joined.Patches = slices.Clip(run.Patches)
		}
		if joined.Page != 0 {
			yield(joined, nil)
		}
	}
}
