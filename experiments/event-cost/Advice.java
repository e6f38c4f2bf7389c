/// Prints the flags with which a node advises its compiler, one on each line.
public final class Advice {
    public static void main(String[] args) {
        dev.tidewater.node.CompilerAdvice.FLAGS.forEach(System.out::println);
    }
}
