package follow

import (
	"context"
	"regexp"
	"strings"
	"time"
	"unicode"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/sourceapi"
	"bilberry.dev/bilberry/internal/format/manifest"
)

const (
	maxHostLength = 255
	maxPathLength = 4096
	// lateCallDelay is how long after the end of an agent its calls usually arrive. A slow link delays them further.
	lateCallDelay = time.Second
	// maxOwnerlessDuration is the longest silence before a tenant's load that its lack of an owner may explain.
	maxOwnerlessDuration = 10 * time.Minute
)

var agentPattern = regexp.MustCompile(`^[A-Za-z0-9]{1,64}$`)

// ValidateRegistration refuses the fields that no agent sends.
func ValidateRegistration(registration sourceapi.Registration) error {
	switch {
	case !agentPattern.MatchString(registration.Agent):
		return failure.Errorf(failure.InvalidRequest, "agent is %.100q, expected 1 to 64 letters and digits", registration.Agent)
	case registration.Host == "" || len(registration.Host) > maxHostLength:
		return failure.Errorf(failure.InvalidRequest, "host has %d bytes, expected 1 to %d", len(registration.Host), maxHostLength)
	case registration.Path == "" || len(registration.Path) > maxPathLength:
		return failure.Errorf(failure.InvalidRequest, "path has %d bytes, expected 1 to %d", len(registration.Path), maxPathLength)
	case strings.ContainsFunc(registration.Host+registration.Path, unicode.IsControl):
		return failure.Errorf(failure.InvalidRequest, "host %q or path %.200q has a control character", registration.Host, registration.Path)
	case !chain.IsValidPageSize(registration.PageSize):
		return failure.Errorf(failure.InvalidRequest, "page_size is %d, expected a power of two from 512 to 65536", registration.PageSize)
	case registration.Epoch != 0 && registration.Tenant == chain.TenantID{}:
		return failure.Errorf(failure.InvalidRequest, "epoch is %d, but tenant is absent", registration.Epoch)
	}
	return nil
}

// Register starts or continues a session. mayChangeHost allows another agent's file to be on another host than the last one.
func (f *Feed) Register(ctx context.Context, registration sourceapi.Registration, mayChangeHost bool) (sourceapi.State, error) {
	m := f.tenant.GetManifest()
	if err := checkRegistration(m, registration, mayChangeHost); err != nil {
		return sourceapi.State{}, err
	}
	isSameSource := registration.Agent == m.Source.Agent && isSameFile(m.Source, registration)
	startsSession := !m.Source.IsCutOver && (!isSameSource || registration.Epoch != m.Source.Epoch)
	// An agent that has lost only the file's spool replaces its own session.
	if startsSession && (!isSameSource || registration.Tenant != chain.TenantID{}) {
		if err := f.waitForSilence(ctx, registration); err != nil {
			return sourceapi.State{}, err
		}
	}
	if err := f.lockWriter(ctx); err != nil {
		return sourceapi.State{}, err
	}
	defer f.writerLock.Unlock()
	if f.tenant.GetManifest().Source.Epoch != m.Source.Epoch {
		return sourceapi.State{}, failure.Errorf(failure.Unavailable, "a concurrent registration has changed the session of tenant %q; register again", m.Name)
	}
	if startsSession {
		if err := f.replaceAgent(ctx, registration, mayChangeHost); err != nil {
			return sourceapi.State{}, err
		}
	}
	f.recordContact()
	f.setFileRemoved(false)
	return f.confirmState(ctx, f.tenant.GetManifest().Source.Epoch, false)
}

func isSameFile(source *manifest.Source, registration sourceapi.Registration) bool {
	return source.Host == registration.Host && source.Path == registration.Path
}

// checkRegistration refuses a registration that may not feed the tenant of m, even if its agent is silent.
func checkRegistration(m *manifest.Manifest, registration sourceapi.Registration, mayChangeHost bool) error {
	source, hasSpool := m.Source, registration.Tenant != chain.TenantID{}
	switch {
	case hasSpool && registration.Tenant != m.Tenant:
		return newOtherTenantError(m, registration.Tenant)
	case source.IsCutOver:
	case registration.PageSize != m.PageSize:
		return failure.Errorf(failure.Conflict, "the file has page size %d, and tenant %q has %d; delete the tenant to follow the file again",
			registration.PageSize, m.Name, m.PageSize)
	case hasSpool && registration.Agent != source.Agent:
		return newFencedError(m)
	case hasSpool: // The spool may have moved, as with a container that gets a new host name.
	case source.Host != registration.Host && !mayChangeHost:
		return failure.Errorf(failure.Conflict, "tenant %q follows %s:%s; only the admin token may register a file on host %q instead",
			m.Name, source.Host, source.Path, registration.Host)
	case source.Cutover.ID != "" && !isSameFile(source, registration):
		return failure.Errorf(failure.Conflict, "tenant %q is being cut over from %s:%s; finish or abort that first", m.Name, source.Host, source.Path)
	}
	return nil
}

// heartbeatTimes describes one report. minSendTime is its watermark, which is zero while the agent has undelivered commits.
type heartbeatTimes struct{ arrivalTime, minSendTime chain.Time }

func (f *Feed) recordHeartbeat(times heartbeatTimes) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.lastHeartbeat = times
}

func (f *Feed) getLastHeartbeat() heartbeatTimes {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.lastHeartbeat
}

// waitForSilence returns once the current session has been silent for sourceapi.SilenceTimeout.
// Any call of that session refuses another agent, which asks again. The refusal of the same agent is final, and its own former
// process may have sent a late call, so that needs a heartbeat that was sent after the registration.
func (f *Feed) waitForSilence(ctx context.Context, registration sourceapi.Registration) error {
	if err := f.readRecord(ctx); err != nil {
		return err
	}
	clock := f.service.options.Clock
	startTime, contactTime := clock.Now(), f.findLastContact(f.tenant.GetManifest())
	if time.Duration(f.loadTime-contactTime) < maxOwnerlessDuration {
		contactTime = max(contactTime, f.loadTime)
	}
	lateTime := startTime.Add(lateCallDelay)
	// firstHeartbeatTime is the first arrival after lateTime. An agent sends the next heartbeat only after that call has ended.
	var firstHeartbeatTime chain.Time
	for contactTime = min(contactTime, startTime); ; {
		m, heartbeat := f.tenant.GetManifest(), f.getLastHeartbeat()
		if firstHeartbeatTime == 0 && heartbeat.arrivalTime > lateTime {
			firstHeartbeatTime = heartbeat.arrivalTime
		}
		switch lastCall := f.getLastCallTime(); {
		case !m.IsFollowing():
			return nil
		case registration.Agent != m.Source.Agent && lastCall > lateTime:
			return failure.Errorf(failure.Conflict, "another agent feeds tenant %q from %s:%s; stop it, or use another tenant name",
				m.Name, m.Source.Host, m.Source.Path)
		case registration.Agent == m.Source.Agent &&
			(heartbeat.minSendTime > lateTime || firstHeartbeatTime != 0 && heartbeat.arrivalTime > firstHeartbeatTime.Add(lateCallDelay)):
			return failure.Errorf(failure.SourceFenced, "another agent with a copy of this spool directory feeds tenant %q from %s:%s",
				m.Name, m.Source.Host, m.Source.Path)
		case time.Duration(clock.Now()-max(contactTime, lastCall)) >= sourceapi.SilenceTimeout:
			return nil
		}
		if err := f.tenant.GetClosedError(); err != nil {
			return err
		} else if !contextutil.Sleep(ctx, recheckInterval) {
			return failure.Errorf(failure.Unavailable, "wait for the agent of tenant %q to be silent: %w", m.Name, ctx.Err())
		}
	}
}

func (f *Feed) replaceAgent(ctx context.Context, registration sourceapi.Registration, mayChangeHost bool) error {
	// The manifest is about to name another record.
	if err := f.readRecord(ctx); err != nil {
		return err
	}
	epoch := f.tenant.GetManifest().Source.Epoch + 1
	return f.tenant.UpdateManifest(ctx, func(next *manifest.Manifest) error {
		source := next.Source
		if err := checkRegistration(next, registration, mayChangeHost); err != nil || source.IsCutOver {
			return err
		}
		source.Agent, source.Host, source.Path = registration.Agent, registration.Host, registration.Path
		source.Epoch, source.RegisteredAt = max(epoch, source.Epoch+1), f.service.options.Clock.Now()
		next.AddWatermark(f.getAcceptedWatermark())
		return nil
	})
}
