import java.io.PrintStream;
import java.lang.classfile.*;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.*;
import java.lang.instrument.*;
import java.lang.management.*;
import java.security.ProtectionDomain;
import java.util.*;

/// An agent that times some methods by the writer thread's own processor time, which a busy machine changes far less
/// than it does the clock. For a worker of one thread: `-javaagent:stretches.jar=PREFIX`, which writes PREFIX.PID.
/// Each line is a call of over 2 ms: the wall time, the method and its milliseconds. Totals follow every ten seconds.
public final class Stretches {
    static final List<String> TIMED = List.of(System.getProperty("timed", String.join(",",
            "Worker.doWork,Worker.follow,Backend.doWork,LaneWorker.readLedger,LedgerReader.next,BinLoader.doWork",
            "Tenures.advanceChecks,Tenures.advanceHandoffs,Cursors.advance,Cursors.merge,Scheduler.runSlice",
            "Checkpointer.advance,Marker.advance,FrontierReporter.report,Cursor.checkWarmth,LaneHoldings.checkSome",
            "FollowerReport.survey,Heartbeats.maybeSend,LoadMeter.report,WriterLink.sendToLeader,KafkaLog.poll")).split(","));
    static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    static final long[] BEGUN = new long[64], TOTAL = new long[64], DEPTH = new long[64];
    static PrintStream out;
    static long totalledMs;

    public static void enter(int id) {
        if (Thread.currentThread().getName().startsWith("writer") && DEPTH[id]++ == 0) BEGUN[id] = THREADS.getCurrentThreadCpuTime();
    }

    public static void leave(int id) {
        if (!Thread.currentThread().getName().startsWith("writer") || --DEPTH[id] > 0) return;
        long ns = THREADS.getCurrentThreadCpuTime() - BEGUN[id], nowMs = System.currentTimeMillis();
        TOTAL[id] += ns;
        if (ns > 2_000_000) out.println(nowMs + " " + TIMED.get(id) + " " + ns / 1_000_000);
        if (nowMs - totalledMs > 10_000) {
            totalledMs = nowMs;
            for (int i = 0; i < TIMED.size(); TOTAL[i++] = 0) out.println(nowMs + " total:" + TIMED.get(i) + " " + TOTAL[i] / 1_000_000);
        }
    }

    public static void premain(String prefix, Instrumentation instrumentation) throws Exception {
        out = new PrintStream(prefix + "." + ProcessHandle.current().pid());
        instrumentation.addTransformer(new ClassFileTransformer() {
            public byte[] transform(ClassLoader loader, String name, Class<?> old, ProtectionDomain domain, byte[] bytes) {
                String owner = name == null ? "" : name.substring(name.lastIndexOf('/') + 1) + ".";
                if (name == null || !name.startsWith("dev/tidewater") || TIMED.stream().noneMatch(each -> each.startsWith(owner))) return null;
                ClassFile files = ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(ClassHierarchyResolver.ofResourceParsing(loader)));
                return files.transformClass(files.parse(bytes), (type, element) -> {
                    int id = element instanceof MethodModel method ? TIMED.indexOf(owner + method.methodName()) : -1;
                    if (id < 0) type.with(element);
                    else type.transformMethod((MethodModel) element, MethodTransform.transformingCode(timed(id)));
                });
            }
        });
    }

    static CodeTransform timed(int id) {
        ClassDesc agent = ClassDesc.of("Stretches");
        MethodTypeDesc takesId = MethodTypeDesc.ofDescriptor("(I)V");
        return new CodeTransform() {
            public void atStart(CodeBuilder code) { code.loadConstant(id).invokestatic(agent, "enter", takesId); }
            public void accept(CodeBuilder code, CodeElement element) {
                if (element instanceof ReturnInstruction) code.loadConstant(id).invokestatic(agent, "leave", takesId);
                code.with(element);
            }
        };
    }
}
