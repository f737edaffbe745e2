package replication

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/log/replication/protocol"
	"bilberry.dev/bilberry/internal/store/timerecord"
)

func TestOnlyAMemberWhoseClockWasNotBehindGivesEvidence(t *testing.T) {
	const pause = 20 * time.Second
	for label, testCase := range map[string]struct {
		ownerLag, memberLag     time.Duration
		hasMemberReadStore      bool
		isChecked, coversMember bool
	}{
		"no pause":                              {hasMemberReadStore: true, isChecked: true, coversMember: true},
		"the owner is paused":                   {ownerLag: pause, coversMember: true},
		"both are paused":                       {ownerLag: pause, memberLag: pause},
		"both are paused, and the member knows": {ownerLag: pause, memberLag: pause, hasMemberReadStore: true},
	} {
		t.Run(label, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				memberClock := clock.NewBounded(func() chain.Time { return chain.Now().Add(-testCase.memberLag) })
				sealerClock := clock.Clock(nil)
				if testCase.hasMemberReadStore {
					memberClock.ObserveStore(time.Now(), time.Now(), time.Now())
					sealerClock = memberClock.Now // The comparison of the two nodes' clocks shows nothing.
				}
				member := &Service{options: Options{TimeRecorder: timerecord.NewRecorder(nil, memberClock)}}
				var report clockReport
				ownerTime := chain.Now().Add(-testCase.ownerLag)
				report.observeAppend(ownerTime, memberClock.Now())

				survey, fence := newClockSurvey(sealerClock), protocol.Message{To: "member", Request: 1}
				survey.recordFences([]protocol.Message{fence})
				reply := fence.NewReply(protocol.KindState, 0)
				member.attachClockReport(&reply, report)
				survey.addReply(reply)
				evidence := survey.getEvidence([]string{"member"})
				require.Equal(t, testCase.isChecked, evidence.CheckedTime >= ownerTime)
				require.Equal(t, testCase.coversMember, evidence.MembersSince != 0 && evidence.MembersSince <= chain.Now())
				require.Zero(t, survey.getEvidence([]string{"member", "silent"}).MembersSince)
			})
		})
	}
}
