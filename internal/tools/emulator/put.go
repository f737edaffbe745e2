package emulator

import (
	"cmp"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"bilberry.dev/bilberry/internal/tools/emulator/diskstore"
)

func (x *exchange) putObject() error {
	object, err := x.receiveObject()
	if err != nil {
		return err
	}
	object.Headers = selectStoredHeaders(x.request.Header)
	if x.fault.name == FaultFalseSuccess && x.fault.random.IntN(2) == 0 {
		x.server.objects.Discard(object)
	} else if err := x.storeObject(object); err != nil {
		return err
	}
	return x.acknowledgeUpload(object)
}

func (x *exchange) acknowledgeUpload(object *diskstore.Object) error {
	if x.fault.name == FaultPartial {
		return errUnavailable
	}
	x.writer.Header().Set("ETag", object.ETag)
	return x.writeStatus(http.StatusOK)
}

// receiveObject stages the request body, or only a prefix of it under a truncating fault.
func (x *exchange) receiveObject() (*diskstore.Object, error) {
	body, err := openRequestBody(x.request, maxUploadSize)
	if err != nil {
		return nil, err
	}
	storedSize, echo := body.size, x.writer.Header()
	if x.fault.name == FaultAbort || x.fault.name == FaultPartial || x.fault.name == FaultFalseSuccess {
		storedSize, echo = x.fault.drawOffset(body.size), http.Header{}
	}
	return x.server.objects.Stage(func(file io.Writer) error {
		if err := x.receiveBytes(body, file, storedSize); err != nil {
			return err
		}
		if x.fault.name == FaultAbort {
			return cmp.Or(x.waitForResponseTime(), errDisconnect)
		}
		return cmp.Or(x.receiveBytes(body, io.Discard, body.size-storedSize), body.verifyChecksums(echo))
	})
}

func (x *exchange) receiveBytes(body *requestBody, destination io.Writer, size int64) error {
	if size == 0 {
		return nil
	}
	duration := x.takeTransferDuration(size, x.server.profile.uploadBandwidth)
	return paceTransfer(x.server.lifetime, size, duration, func(_, length int64) error {
		byteCount, err := body.copyTo(destination, length)
		x.server.traffic.recordBytes(x, byteCount, 0)
		return err
	})
}

func selectStoredHeaders(header http.Header) map[string]string {
	stored := map[string]string{}
	for name := range header {
		if value := header.Get(name); strings.HasPrefix(name, "X-Amz-Meta-") || name == "Content-Type" && value != defaultContentType {
			stored[name] = value
		}
	}
	return stored
}

// storeObject makes a staged object visible if the request's conditions hold at that moment.
func (x *exchange) storeObject(object *diskstore.Object) error {
	ifMatch, ifNoneMatch := x.request.Header.Get("If-Match"), x.request.Header.Get("If-None-Match")
	return x.applyWrite(func() error {
		object.Modified = x.server.readClock().UTC()
		return x.server.objects.Put(x.getName(x.key), object, func(current *diskstore.Object) error {
			if ifNoneMatch != "" && ifNoneMatch != "*" {
				return errNotImplemented
			}
			if ifNoneMatch == "*" && current != nil {
				return errPrecondition
			}
			err := checkIfMatch(ifMatch, current)
			if err == nil && current != nil {
				x.server.beforeReplace(x.client, x.key, object)
			}
			return err
		})
	})
}

func checkIfMatch(ifMatch string, current *diskstore.Object) error {
	switch {
	case ifMatch == "":
		return nil
	case current == nil:
		return errNoSuchKey
	case ifMatch != "*" && !isSameETag(ifMatch, current.ETag):
		return errPrecondition
	}
	return nil
}

func isSameETag(first, second string) bool {
	return strings.Trim(first, `"`) == strings.Trim(second, `"`)
}

// applyWrite runs write now, or under FaultDelayedApply fails and runs it later.
func (x *exchange) applyWrite(write func() error) error {
	if x.fault.name != FaultDelayedApply {
		return write()
	}
	time.AfterFunc(x.fault.delay, func() {
		x.server.runUnlessClosed(func() {
			if err := write(); err != nil {
				slog.Debug("a delayed write was not applied", "key", x.key, "error", err)
			}
		})
	})
	return errUnavailable
}
