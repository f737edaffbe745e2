package lifecycle_test

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/sourceapi"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

// copyLastByte is a relative patch of page 2 that copies its last byte to offset 0.
var copyLastByte = []chain.PagePatch{{Page: 2, Data: []byte{1, 1<<2 | 2, 0xff, 0x1f}}}

func TestRepliesToAnAgentDoNotRevealCommittedBytes(t *testing.T) {
	runWithAgent(t, func(a *scriptedAgent) {
		a.capture("INSERT INTO items VALUES ('secret')")
		a.deliverSpool()
		session, base := a.state.Session, sourceapi.GetBase(a.state.Position)
		require.NoError(t, a.admin.StagePages(a.ctx, sourceapi.StagedPages{Session: session, Base: base, Pages: copyLastByte}))
		hashes, err := a.admin.ReadPageHashes(a.ctx, sourceapi.HashRequest{Session: session, Base: base, FirstPage: 2, PageCount: 1})
		require.NoError(t, err)
		require.Equal(t, []chain.Checksum{{}}, hashes)

		patched := append([]byte{}, a.image...)
		patched[followedPageSize] = 't'
		guess := describeImage(a.image, chain.Now()-1)
		guess.Pages = copyLastByte
		answeredCount := 0
		for range 256 {
			_, err = a.admin.SendBatch(a.ctx, a.newBatch(guess))
			require.NotContains(t, err.Error(), chain.SumPages(1, patched, followedPageSize).String())
			if failure.CodeOf(err) == failure.SourceDiverged {
				answeredCount++
			}
		}
		require.Equal(t, 8, answeredCount)
		guess.Checksum = chain.SumPages(1, patched, followedPageSize)
		a.requireCode(failure.RateLimited, getCallError(a.admin.SendBatch(a.ctx, a.newBatch(guess))))
		require.NoError(t, a.admin.StagePages(a.ctx, sourceapi.StagedPages{Session: session, Base: base, DiscardsEarlier: true}))
		a.changeFile("INSERT INTO items VALUES (2)")
		a.resync(0)
	})
}

func TestPageNumbersAllocateOnlyWhatWasSent(t *testing.T) {
	runWithAgent(t, func(a *scriptedAgent) {
		lastPage := []chain.PagePatch{{Page: math.MaxUint32 - 1, Data: []byte{2}}}
		require.NoError(t, a.admin.StagePages(a.ctx, sourceapi.StagedPages{Session: a.state.Session, Base: sourceapi.GetBase(a.state.Position), Pages: lastPage}))
		transaction := describeImage(a.image, chain.Now()-1)
		transaction.IsStaged, transaction.PageCount = true, lastPage[0].Page
		_, err := a.admin.SendBatch(a.ctx, a.newBatch(transaction))
		require.ErrorContains(t, err, "but has only 1")
	})
}

func TestCommitAfterAKilledAgentKeepsConfirmedTimes(t *testing.T) {
	runWithAgent(t, func(a *scriptedAgent) {
		storedWatermark := a.captureRow()
		a.deliverSpool()
		time.Sleep(time.Minute)
		confirmed := a.closeTime()
		stopped := a.captureRow()
		a.captureRow()
		for _, transaction := range a.spool {
			transaction.NotBefore, transaction.NotAfter = storedWatermark, chain.Now()
			a.sendBatch(transaction)
		}
		a.closeTime()
		a.requireTime(confirmed, 1)
		a.requireRefusedTime(stopped, failure.TimestampUncertain, 1, 3)
		uncertain := a.waitForStatus().Uncertain
		require.Len(t, uncertain, 1)
		require.Equal(t, (confirmed + 1).AsTime(), uncertain[0].FromTime)
	})
}

func TestAgentCannotConfirmAGuessedByte(t *testing.T) {
	runWithAgent(t, func(a *scriptedAgent) {
		guess := describeImage(a.image, chain.Now()-1)
		guess.Pages = []chain.PagePatch{{Page: 2, Data: []byte{1, 1<<2 | 1, a.image[followedPageSize]}}}
		var err error
		if getCallError(a.admin.SendBatch(a.ctx, a.newBatch(guess))) == nil {
			err = errors.New("an unchanged checksum has confirmed the byte")
		}
		knownbug.ExpectFailure(t, "w507", "has confirmed the byte", err)
	})
}
